# A takeover without a hole

> A late part ends the lease, and the standby continues between two keyframes. No simulated viewer of parts stalls, where all did. **Superseded** in where the standby continues by [one time axis](../storage/one-time-axis.md), and beside a paused origin by [witnesses](../storage/takeover-beside-hung-nodes.md).

## Problem

In the run with 1.2 million viewers, the death of the encoder stalled 96% of the 300,000 viewers of parts. A viewer of parts holds 0.6 s, or 1.25 s with several
renditions. The lease waited 2 s for a silent writer. After a disconnect the standby was quick, but [skipped to its next keyframe](latency-recovery.md), which
emptied the same buffers. Default Shaka Player also moved to its backup edge at nearly every takeover, and a drain of an edge froze hls.js and video.js.

## Method

- **Simulated viewers:** `go test ./test/parts -v -run NoViewerStalls`. Two synthetic encoders push four renditions with 200 ms parts, at a random phase. There are 31 viewers of
  parts and 9 of whole segments, and one of two shields hangs throughout. The faults are a stopped encoder and a crashed, drained and paused publisher.
- **Default players:** `SEGRELAY_LONG=1 go test ./test/players -v -run 'PlayThroughTakeovers|EdgeDrain'`. hls.js, Shaka Player, video.js and the segrelay player run in Chromium on
  loopback, and two ffmpeg processes have unaligned keyframes. A freeze is 0.2 s between two frames.
- **A household line:** `bench players --streams parts --tier-round-trip 40ms`, with four renditions.

All ran on 2 to 4 cores of a busy 32-core virtual machine.

## When the standby takes over

Each row is eight takeovers, two for each fault, in a build with only that change. No viewer of whole segments stalled in any row.

| Change | Stalls of 248 viewers of parts | Seconds |
|---|---|---|
| None | 248 | 296 |
| The lease ends when a part is one part duration late | 0 | 0 |
| A publisher's exit releases the lease for uploads too | 124, all after a stopped encoder or a hang | 103 |
| The standby starts at the segment that contains the writer's end, not at a later one | 248 | 256 |
| A claim does not wait for the tier below when both origins hold everything | 244 | 113 |
| All but the late part | 124 | 99 |
| All | 0 | 0 |

The late part does the work for these viewers, who hold 1.25 s. The others matter for those who hold 0.6 s, or who are further away: the hung shield alone costs 0.6 s.
The builds without the third change still repeated a segment when the next had not begun, so that row understates it. The released version, without a hung shield, stalled 116 of 124.

[An earlier entry](latency-recovery.md) rejected a timeout of a few parts, because every 0.8 s pause of a contribution link would cause a takeover. That was right while a takeover
cost more than the pause. It now costs less.

| Question | Rejected | Chosen |
|---|---|---|
| The timeout | A multiple of `PART-TARGET`. Two encoders that send parts in batches would replace each other for ever | The longest interval of the last 2 to 4 s, plus one part. It applies only after 2 s of parts, which also bounds the rate of takeovers |
| A pause of the common source | A separate allowance, as for segments | The claim carries the standby's own longest interval, its present wait included, and the longer one counts |
| A short pause of both origins | A lower threshold for restarting the lease. A busy origin would then never measure a deficit | The pause is subtracted from the parts' silence only |

## Where it continues

The writer stops between two of the standby's keyframes.

| Option | Result |
|---|---|
| The next keyframe, as in `c15e4e7` | A hole of up to a keyframe interval. With RTMP, 26 of 32 observations froze, for up to 1.85 s |
| The previous keyframe | No stall, but default players keep the repeated time as latency, 0.5 s on average. It is the only option for pushed segments, whose bytes never change |
| **Start between the keyframes** | Chosen for RTMP, SRT and fMP4. The first part carries the frames since the keyframe with their timestamps compressed, and the audio from the cut on. Latency grows by up to 0.3 s |

Compressing those frames into 33 ms showed about three of them, and into 3 ms one or two. No timestamp hides the keyframe, because players take it for the start of the period.

The standby joins whatever parts it has, and so repeats up to 0.3 s when its newest part is older than the writer's last. On loopback that once added 0.21 and 0.23 s of latency, against the limit of 0.2 s in
`TestLatencyRecoversFromFaults`. `215746c` therefore waited for the next part. That test then passed twice, but the wait used up the margin of viewers on a household line. In four alternating runs of an encoder's
crash, hls.js and the segrelay player froze for up to 0.65 s with it and Shaka Player for 0.23 s, and nobody without it. The wait is removed, so that test can miss its limit.

What other tests found in it:

- With 2 s of video and 1 s of audio in a segment, the repeated audio had an earlier date than the audio before it. Raising that date put it out of step with the video.
  Such a stream starts at the next video segment instead. Repeated parts keep their true dates.
- When three of four renditions had stopped, the standby waited for its next segment, because the fourth was up to date. That made 3.1 s of 2.6 s. It then started one segment earlier in that case, which was [later removed](starved-writer.md#the-replay).
- The promise check saw the last 0.1 s of a standby's encoder run that had ended 1.2 s earlier. Such a run is now dropped whole.

## The audio at the cut

At the drain of an SRT publisher, hls.js and the segrelay player froze for 0.65 s. The guess was a hole of 0.18 s, from audio that the old writer had not received.
That was partly right. The 0.18 s was the distance of hls.js's seek. The hole in its buffer was 31 ms, and the freeze lasted until the standby's next keyframe.

| Evidence | Finding |
|---|---|
| The published parts around 12 takeovers, with one audio frame in each PES packet | The old writer's audio ended 0 to 19 ms after its video, so none of them had the fault. The standby's audio began 1 to 20 ms after its first picture, and in 9 of the 12 after the keyframe of its second part |
| The packager on a virtual clock | A connection that closed while its audio was behind published video without audio. Silence was added only from 1 s on |
| Eight drains with `pes_payload_size=600`, which collects about three audio frames | Both players froze at three of them, and their picture then jumped ahead by 0.5 to 0.9 s |

The timestamps of a takeover that froze were not captured, and the rest follows from the specification of Media Source Extensions. If a track's timestamp goes back, or advances by more than
two frames, every track of the buffer waits for a keyframe. The standby's first audio frame followed its keyframe, so an audio hole of more than 21 ms discarded the video up to the next one.

Two changes remove that. A connection that closes, for any reason, pads its audio with silence to the end of its video. A writer that crashes or hangs needs none, because it publishes a part only with all of its audio.
And the standby starts with the audio frame that contains the cut, which precedes the keyframe. If that frame is in the previous segment, the cut moves to the next frame.

| Build, with eight such drains and four players | Observations of 32 that froze |
|---|---|
| Neither change | 6, for 0.25 to 0.90 s |
| The silence alone | 1. Shaka Player reported error 3000 at the old writer's last part, and froze for 4 s |
| The earlier audio frame alone | 1. video.js, for 0.23 s |
| Both, in three runs, the last with the new silent frame | 0, 0 and 0 |

The first of those three runs, and the run of the earlier frame alone, repeated the first audio frame instead of moving the cut. That was dropped, because the promise check allows no frame at a wrong time.

Error 3000 is a read past the end of a buffer. By reading, Shaka Player's caption parser takes multiplexed audio for NAL units, and silent mono AAC had 4 bytes, less than a header. The silent frames now have a gain,
and in mono a fill element, with which that parser returns. By the same reading it fails if the fifth byte of a part's first audio frame has the type of an SEI. That did not happen in 30 s of stereo noise.

A reconnection, or a standby that starts at a whole segment, still has its first audio after its keyframe. If the previous connection's audio outlasted its video by more than a frame, the same rule may discard that video. This was not tested.

## Why Shaka Player left its edge

A new writer withdraws the preload hint, which got 404. Shaka Player repeats any failed request on the other pathway, and then avoids the first host for 60 s.

| Answer to a script | Result |
|---|---|
| 404 | It left the edge in each of four runs of four takeovers |
| 204 (`00c14cf`) | It stays, but goes on to the next position. If the hint was a segment's first part, that skips the keyframe: 6 of 24 takeovers froze it, for 0.26 to 0.65 s |
| 204, and a first part that is a 1 ms copy of the keyframe (`c2288cd`) | It skips the copy. But it also skips a part whose times are within 2 ms of the hint's, which the second part's were: 0.86 s, twice |
| The same with 3 ms, and a `PART-TARGET` that is 3 ms longer for scripts (`83c6f05`) | It stays, except with pushed parts |
| 204, that `PART-TARGET`, and [the withdrawn hint stays listed](#the-withdrawn-hint-stays-listed) | Chosen |

A redirect to the new part was rejected by reading: the player would append it with the old initialization section and timestamps.

The copy needed two more corrections. hls.js once skipped the rest of a two-part segment that ended while it appended the copy, and left its edge, so a reload now waits until both parts are
listed. And ffmpeg reported errors for a second copy of an open GOP's keyframe, so only an IDR picture is copied.

Pushed parts and open GOPs therefore had no part to skip. If their writer stopped exactly between two segments, one time in five, the hint still got 404.

### The withdrawn hint stays listed

A test that pushes ffmpeg's fragments as parts, and stops at a segment's end, showed it: Shaka Player froze for 0.38 s and sent 427 requests to its backup.

| Option | Verdict |
|---|---|
| No hint for a segment's first part | Rejected by reading. It costs a round trip and Shaka Player's poll of 0.1 s in every segment |
| List the first part twice, or an empty part | Rejected by reading. hls.js and video.js would overwrite frames that are being decoded, or report an error |
| An empty part only for sessions that request hints | Rejected by reading. Behind a load balancer, hls.js also requests parts that an edge does not have yet |
| **Keep the old hint's line, with `DURATION=0.000001`, before the new first part** | Chosen. Only Shaka Player takes that line for a part. It needs no state, and covers reconnections and an encoder's own discontinuities too |

The keyframe's copy and the reload's wait for it are deleted. No player left its edge in over 100 takeovers since.
Open GOPs could not be tested: Chromium fails to decode from a keyframe of x264's `open-gop=1` at any join, also with ffmpeg's own MP4 fragments.

## hls.js and the last part

Default hls.js froze for 2.2 s in one of the first eight takeovers. The crashed encoder's last frames had closed the segment 20 ms after the previous part. If that happens while hls.js appends
that part, it takes a segment that lacks 0.2 s for complete, and [stops loading](part-hold-back.md). The publisher now leaves 120 ms between the two. The viewers' buffers are fullest at that moment.
The same race remains after any other delay of a part. Holding such reloads at the edge was rejected by reading, because Shaka Player sends its reloads late and would wait in every segment.

## A draining edge

Redirected reloads were harmless. The freezes came when hls.js or video.js changed its pathway within a segment, as they do at a [rendition switch](part-hold-back.md). Steering did that at any moment, and so did the edge,
which exited 0.3 s into the drain because every redirect had released a session.

| Variant | Observations that froze |
|---|---|
| `c15e4e7` | 5 of 8, for 0.23 to 0.60 s |
| The edge waits for scripts of parts, and steering answers when a first part is listed (`cf2d328`) | 3 of 36: hls.js and the segrelay player for 3 s, video.js for 0.23 s. The answer arrived while they appended that part |
| Steering answers half a part later | 0 of 40 |

## First results

The whole loopback matrix last ran on `215746c`, which has the wait for the next part.

| Default players on loopback, four faults each | Before | After |
|---|---|---|
| RTMP, SRT and fMP4: observations that froze | 44 of 64 | 1 of 96. That video.js was frozen before the fault |
| Longest freeze | 2.0 s | 0.9 s, the same one |
| Pushed whole segments | 0 of 16 | 0 of 32 |
| Players that left their edge | Shaka Player, with parts | None |

Without the wait, RTMP and SRT with one rendition then had 2 freezes in 32, both at the drain of the SRT publisher. [The audio at the cut](#the-audio-at-the-cut) caused them.
With that fixed, SRT with one rendition and with a ladder had 1 freeze in 32, and none at a drain. Shaka Player froze for 0.23 s at an encoder's crash, against the test's limit of 0.2 s.
SRT has no connection that closes, so the standby's first part was listed 0.46 s after the writer's last. That viewer had a latency of 0.65 s, and its buffer was empty before it requested the part.

In two earlier runs of the pushed ladder, Shaka Player showed a gap of 0.25 to 0.40 s at 5 of 8 discontinuities, with a full buffer. Its cause is unknown.

On the household line, each cell is the median of three runs, with the longest in parentheses, in frozen seconds. No player changed its edge. `c15e4e7` has one run.

| Fault | Build | hls.js | Shaka Player | video.js | segrelay player |
|---|---|---|---|---|---|
| The encoder crashes | `c15e4e7` | 0 | 0 | 0 | |
| | Without the wait for the next part, in seven runs | 0 (0) | 0 (0) | 0 (0) | 0 (0) |
| | With the wait, at a load average of 58 | **1.86 (2.16)** | **0.43 (0.83)** | 0 (0) | 0 (0.20) |
| The publisher crashes | `c15e4e7` | 0 | 0, and it left | 0 | |
| | With the wait, at that load | 0 (0) | 0 (0) | 0 (0) | **0.30 (0.33)** |
| The publisher hangs | `c15e4e7` | 0 | 1.11, and it left | 0.70 | |
| | Without the wait | 0 (0) | 0 (0.24) | 0 (0) | 0.40 (**0.61**) |
| | With the wait, at that load | 0 (0) | 0.23 (**1.08**) | 0 (0.45) | **0.57 (0.72)** |

## video.js, six seconds later

With whole segments, video.js lost one second of video 10 s after an encoder's crash, in 5 of 8 runs of `c15e4e7` on the household line. Its debug log shows the cause.
Once a delta update skips the discontinuity, video.js counts one too few, takes the next segment for timeline 0, and sets its timestamp offset again. That segment's video is then missing from the buffer.

A delta now stops before the first discontinuity. The wrong change of timeline happened in 5 of 5 runs of `83c6f05` and in 0 of 5 afterwards. The freeze needs more than that change:
it did not occur in 10 runs of `83c6f05`, nor on loopback in any build. A probe of the offset on loopback therefore seemed to refute the right guess.

## The time of the claim

A refused standby waited for the answer's round trip, at least 100 ms, and a timer's tick. Its next claim now arrives as the lease ends.
Together with the deleted copy, that shortened the segrelay player's worst freeze at a publisher's hang from 0.39 to 0.21 s, in three alternating runs each. The two were not measured apart, and six later runs reached 0.37 s.

Shaka Player with one rendition still has almost no margin when the writer falls silent: it holds 0.6 s, the lease takes 0.4 s, and it looks for a new part every 0.1 s.
Halving the lease's slack was rejected. Every TCP retransmission on a contribution link would then cause a takeover, and a takeover adds latency for all viewers.

## Beside a paused origin

Seconds from the fault to the standby's first part on the running origin. The faults are a stopped encoder and a crashed and a hung publisher, in equal numbers.

| The other origin | `83c6f05` | Its silence counts towards the consent timeout | And it refutes silence only with newer media |
|---|---|---|---|
| Paused 3 s earlier, 6 runs | 0.72 to 0.98 | 0.26 to 0.59 | 0.19 to 0.75 |
| Paused 0 to 1.5 s earlier, 18 runs | 0.87 to 2.63 | 0.43 to 2.14 | 0.11 to 2.37 |
| Paused for 1.7 s of every 2.5 s, 24 runs | 0.67 to 3.74 | 0.19 to 3.21 | 0.35 to 1.97 |

Every claim had waited 600 ms for that origin. In the first row, 124 of 124 simulated viewers of one rendition stalled, and now 0 of 248. And an origin that resumed took the uploads
in its socket buffers for a live writer, and vetoed for 2 s.

The second row stays. An origin that loses the writer and its peer at once may be the one that is cut off, and a quicker grant would give one MSN two entries in every short split.

The new timing exposed an old fault in seed 1312 of the simulation: a late answer to an upload raised `published_msn` above `sealed_msn`, after a grant had removed that segment.

## A writer whose clock is behind

The promise check saw 2.3 s replayed after a writer whose clock was 300 s behind. The standby had compared that writer's `ingested_at` with its own clock.

| Option | Verdict |
|---|---|
| Use only the origin's time of the last delivery | Rejected by reading. After a slow link it leaves a hole as long as the backlog |
| Estimate the clock from `ingested_at` | Rejected by reading. An encoder that streams its upload adds a segment's duration |
| **Reports carry the publisher's time, and a grant the offsets** | Chosen. With a writer 20 s behind, default players repeated 2.3 s without it and 0.1 s with it, in one run each |

## Two freezes with pushed HLS

The test now starts new viewers for each fault, because the latency from one takeover had hidden the next.

- **hls.js froze for 3 s in 1 of 8 encoder crashes with pushed parts.** The standby uploaded its first part alone, and the complete segment 15 ms later. hls.js was still appending that part, and went on with
  the next segment. The queued parts of a segment are now published together. The first playlist had a single part in 8 of 8 runs before, and in 0 of 6 afterwards.
- **Shaka Player's gap with a full buffer** is a jump over a hole of about 0.1 s. It places segments by their dates, and a takeover tolerated 100 ms. Dates that the publisher chooses now continue without a hole.
  If the encoder's dates would leave more than 30 ms, the standby starts one segment earlier. Two encoders whose dates differ by 0.1 to 1 s can still leave such a hole.

## Results with all changes

`801870e` on 4 cores, on loopback. Each row has the four faults once for each stream, and a cell is the longest time between two frames, in seconds. Nobody left an edge.

| Input | Takeovers | hls.js | Shaka Player | video.js | segrelay player |
|---|---|---|---|---|---|
| RTMP | 8 | 0.07 | 0.07 | 0.07 | 0.07 |
| RTMP, played in whole segments | 4 | 0.07 | 0.08 | 0.07 | 0.07 |
| SRT | 8 | 0.05 | 0.15 | 0.07 | 0.07 |
| fMP4 | 4 | 0.07 | 0.04 | 0.07 | 0.07 |
| Pushed segments | 8 | 0.07 | 0.07 | 0.04 | 0.07 |
| Pushed parts | 8 | 0.05 | 0.04 | 0.07 | 0.07 |

Builds in between were worse for Shaka Player with one rendition: 0.21 s at the hang of an SRT publisher, at most 0.19 s in 11 crashes of an SRT encoder, and 0.48 s in all at one crash of an encoder of pushed parts, on 2 cores.

On the household line, six hangs of the publisher froze only the segrelay player, three times, for 0.32 to 0.37 s. Two publisher crashes and two drains of an edge froze nobody. In one of two encoder crashes, Shaka Player froze for 0.23 s,
3.5 s after the fault and directly after a switch of rendition.

## AVPlayer in an outage

AVPlayer is reported to give up after it has found a playlist unchanged for 1.5 target durations six times, and [an outage](encoder-outage.md) changes the playlist every 2.7.
The plan was a shorter interval. But the project that [measured this](https://github.com/superuser404notfound/AetherEngine/issues/446) also tried that, according to its source code: neither
removing one entry per target duration nor a changing tag moved the time at which AVPlayer gave up. It watches only the end of the playlist.

A shorter interval would therefore gain nothing, and would end every ExoPlayer after 37 s instead of 76 s. Only new entries would help, and those need a writer and stop video.js and GStreamer.
The interval is unchanged. We could not run AVPlayer.
