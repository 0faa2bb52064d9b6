# One time axis for two encoders

> One mapping from media time to arrival replaces seven estimators, and equal timestamps replace that mapping. Two ffmpeg encoders change over without a discontinuity or a lost frame, by all five inputs.

## Problem

The standby had to find where the writer stopped, in media of another encoder. Seven functions each corrected one case: a burst, the writer's lateness, its own, missing audio, leading audio, leading subtitles and a sibling's lead.
The publisher added two timers, and the listener a count of idle time. Each fix had broken another case (N177, N338, N380, N397), and five bugs were open. Even identical encoders got a discontinuity, and repeated up to a segment.

## The mapping

An arrival is never early, so a run's most punctual arrival gives the time at which its media time 0 happened. The writer's arrivals are in the grant, and its tracks share one axis, the program date-time.
Each of them gives an offset between the two axes, and the least is right. Every track then resumes at its own end plus that offset.

| Choice of the standby's origin at a time | Fails for |
|---|---|
| The most punctual arrival ever | A pause of its input. It would drop that much future media, and stall |
| The most punctual later arrival (built first) | A common source that was late and catches up. `TestStandbyThatCatchesUpOmitsNoneOfACommonLag` omitted 4 segments |
| The later of the origins from before and from after that time | A standby that was late when its backlog began, such as a replaced writer. The promise check saw 3 s replayed |
| **The later arrivals, as far as one before the writer's end was as punctual** | Nothing in the tests. A run's first 2 s always count, which dates a pull's first playlist (N317) |

The takeover is no longer decided at the grant. It stays pending until there is media after the writer's end, and while late media arrives faster than real time, for at most 2.5 segment durations.
That deleted the publisher's wait after a pause and the listener's idle count (N248, N338, N397, N398). A resume point stays with each track, so media that arrives later is skipped by the same rule.

Two cases have two readings, and both repeat: a writer that is late, or whose input had a hole; and a standby that resumes in real time after a silence.

## Locked encoders

Timestamps give the end exactly, if they mean the same moment. Two ffmpeg processes that start 2 s apart have equal timestamps for different frames, and a match would then omit 2 s without a report.

| Evidence | Verdict |
|---|---|
| Equal timestamps and sections alone | Rejected for that reason. `TestEqualTimestampsForOtherMomentsGetADiscontinuity` |
| The runs started at different timestamps, or far from 0 | Rejected by reading. A reconnection looks the same, and GStreamer starts at one hour |
| The timestamps are Unix times, modulo the protocol's wrap; or the bytes are equal | Accepted |
| The arrivals agree within -0.3 and +0.1 s | Accepted: a mistake costs no more than an ordinary takeover |

Sections were first compared by their bytes. ffmpeg writes a measured bitrate into `esds` and `btrt`, so fMP4 over HLS got a discontinuity. They are now compared without those.

Each publisher packages RTMP, SRT and fMP4 with its own origin of timestamps. The record has the offset to the encoder's, and the standby shifts its `tfdt` boxes onto the writer's.
Deriving the output from the encoder's timestamps instead would have let them go back at a reconnection, which players that ignore discontinuities do not survive.

A variant that was cut within a segment needs one more number for the rest. The others then end one segment early too, so that variants keep equal numbers.

### Between two keyframes

Another encoder's pictures cannot follow the writer's, so the standby must send its own since the keyframe. No bitstream flag of H.264 hides them.

| Their timestamps | Result |
|---|---|
| The original ones | Rejected by reading. Media Source Extensions replace what is playing, and ffmpeg takes the step back for a discontinuity |
| Compressed after the cut, as without a lock | Rejected by reading. ffmpeg outputs them |
| Decode times just before the last published picture's | ffmpeg discards them. But Shaka Player moves a part by the difference between its `tfdt` and the playlist, and froze until the next keyframe: 0.40 and 0.60 s in 2 of 4 takeovers |
| **The same, after an empty fragment with the part's time** | Chosen |

Shaka Player then still froze for 0.3 s, and all players lost 0.6 s of buffer, when the writer stopped exactly between two segments. The guess was the wait for a backlog. The cause was that relays applied `Continues` to later parts,
which lacked the period, and so refused them until their segment was complete. The model test had checked only first parts.

What remains: a browser shows one of the hidden pictures for one frame in about a third of the takeovers, as it does without a lock. A part may end between a picture and the B-frames before it. Those are then in the right place by their timestamps,
but ffmpeg outputs them late. Pushed parts cannot be rewritten, so they need a keyframe at the cut.

## Results

`TestLockedEncodersLoseAndRepeatNoFrame`: two ffmpeg 5.1 processes encode one feed whose pictures show their number, and start about 4 s apart. The writer's publisher is killed or paused within a segment.
Over RTMP, SRT, fMP4, and HLS with MPEG-TS and with fMP4, each of about 250 pictures and 400 audio frames came once and in order, without a discontinuity. With B-frames over RTMP, each came once.

`TestTakeoverBetweenLockedEncodersHasEveryFrameOnce` draws ladders, B-frames, unequal keyframes and a separate last upload for each rendition. 1,000 cases passed.


Default hls.js, Shaka Player and video.js and the segrelay player, on loopback and 3 or 4 cores, with the four faults of `TestPlayersPlayThroughTakeovers`, one run each:

| Input | Observations | Froze | Showed an earlier picture |
|---|---|---|---|
| Locked HLS segments | 16 | 0 | 0 |
| Locked RTMP and SRT | 48 | 0 | 15 |
| SRT and pushed parts without a lock | 32 | 0 | 20 |
