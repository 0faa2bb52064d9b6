# One media timeline instead of one number

> Renditions share a media time and number themselves. Drifting encoders lose 0 segments instead of up to 154 of 1,666.

## Problem

The first publisher gave one MSN to all renditions ([rendition alignment](rendition-alignment.md)). Real encoders do not cut
that way. At 29.97 fps, ffmpeg's video segments last 1.001 s and its audio segments average 1.000 s, so audio gains a number every
17 minutes. With 2 s keyframes it gains one every two seconds. At each restart or takeover, the publisher dropped media and added
gaps until the numbers agreed, and reported nothing. Pairing and numbering also shared one structure, so no other protocol could
use the numbering.

## Options

| Option | Verdict |
|---|---|
| Keep one number, with an offset per rendition | Not built. The offset changes without bound, so each period needs a time to derive it from. |
| Read timestamps from the segments | Not built. Segments are opaque and may be encrypted. |
| Infer a loss from a jump in media time | Not built. A paused encoder's dates jump without a loss. The adapter declares absent media instead. |
| An adapter emits timed media; each rendition numbers itself | Chosen. |

Media time only aligns. While a rendition is contiguous, its next MSN is the last plus one, so a wrong time cannot cause a gap.
That matters because durations are rounded: Shaka Packager writes 1.003 for 1.002667.

## Results

Generated encoders on virtual time. Each row is 10 seeds with a publisher restart, a takeover and an encoder restart.
The old package ran the same generator.

| Encoder | Accepted | Old: lost, gaps | New: lost, gaps |
|---|---|---|---|
| 29.97 fps with separate audio, after 55 minutes | 1,660 | 41, 102 | 0, 0 |
| The same after 150 minutes | 1,666 | 154, 271 | 0, 0 |
| 2 s keyframes, 1 s audio | 1,228 | 39, 300 | 0, 0 |
| Equal cuts with audio and subtitles | 2,508 | 0, 0 | 0, 0 |
| Subtitles in batches of five | 1,628 | 509, 567 | 4, 0 |

The four are subtitles that reached the standby after its takeover, for a time before it. They are reported.

Real ffmpeg and players, longest freeze in three runs (`TestUnequalRenditionsPlayThroughAPublisherFault`):

| Fault | Old publisher | New |
|---|---|---|
| Immediate publisher restart; 2 s keyframes, 1 s audio, WebVTT | hls.js 12.0 to 12.5 s, Shaka 12.5 to 12.7 s, video.js 11.3 to 11.4 s | At most 0.1 s |
| Takeover; equal cuts | At most 0.1 s | At most 0.1 s |

The old publisher's gaps at a takeover need audio that is a number ahead; with that, `TestTakeoverWithSeparateAudioAndSubtitlesHasNoGap`
fails on it and passes now.

Three hours of ffmpeg's media through two origins and an edge, in about four minutes, with an encoder restart and a takeover
(`TestHoursOfDriftingMediaLoseNothing`). The other faults are publisher crashes and restarts, lost uploads and network failures.

| Media | Other faults | Accepted segments | Lost | Audio from video, by dates against timestamps |
|---|---|---|---|---|
| 29.97 fps without dates | 61 | 31,908 | 0 | At most 53 ms |
| 59.94 fps with dates | 57 | 31,939 | 0 | At most 1 ms |

| | Old | New |
|---|---|---|
| Lines without tests | 2,823 | 2,695 in the adapter and 1,582 in the sequencer |
| `BenchmarkRound`, alternately, on a busy AMD EPYC | 431, 462, 478 µs | 425, 458, 471 µs |

The code grew. The sequencer has no rule about uploads any more, but the adapter gained media time, repeated files, public
addresses, derived subtitle playlists and a report for every unused upload.

## What the generated encoders found

| Defect | Correction |
|---|---|
| A rendition that comes in batches got gaps before its second batch | A track's timeout includes its recent lateness, measured in media time. |
| The time of an encoder outage counted against the rendition that was half a segment behind when it began | A track must be behind both in media time and on the clock. |
| Variants with varying durations were not recognised as cut together | Variants are siblings until their MSNs show otherwise. |
| The dates came from a batch's oldest segment, 4 s late, and a later clamp put renditions 2 s apart | The origin comes from the segment that arrived soonest, and moves for the whole run. |
| Subtitles missed a restart, because their first playlist equalled the old one | Once one source has restarted, a changed body in any other is enough. |
| A segment of 16 bytes was taken for a key, so its loss was not reported | A media extension rules that out. |
| A variant's segment arrived after the others had passed its time with a discontinuity, and shifted its numbers for good | It is reported as lost. Unequal variants would break every later switch. |
| An entry of a lost playlist counted with the mean duration, which put subtitles 225 ms off and shortened a gap from 1.6 to 0.9 s | A rendition of any type with the same cuts gives the time, and the gap fills it. |
| A stopped variant got gaps with the cuts of the audio, one more than its late sibling had segments | It waits as long as that sibling may. |
| Gaps repeated an unusually long segment and passed the next date by 0.9 s; an overlap was divided by one uneven duration | Gaps shrink to fit (stopping at the median was not enough); the overlap is counted by the queued durations. |
| A batched rendition missed an encoder restart when an upload was lost, and with it up to 24 s | Once one source has restarted, any new upload under a lower number is enough. |
| With uneven segments, media time alone gave a late variant the wrong MSN | The encoder's numbers decide if the durations confirm them. |
| A new process's subtitle segment was paired with the old process's entry, whose upload was lost | An upload a whole segment after another source's restart belongs to the new run. |

After these corrections, 1 of 16,000 random cases still failed. [Late variants](late-variants.md) has the causes.

The promise check found two more defects. The first batch of subtitles after a restart waited 3 s for proof that the run already had, and
segments that a writer had accepted just before it lost the stream were not reported.

## Wrong guesses

- **No gap when a restart splits a round.** If one variant's segment reaches the old process and the other's the new one, both can
  keep their numbers with the discontinuity one MSN apart. The existing property test refused that. An overlap of one segment now
  costs one gap in each, and only a longer one moves the discontinuity.
- **Extrapolating the saved media time over an outage.** Five equal durations do not show that the unlisted ones were equal: with
  0.52 s keyframes, every 13th segment is half as long, and audio ended up 0.54 s off. The time of arrival is better, except in a
  replay, where it was 0.97 s off. The snapshot now records which case applies.
- **`--ignore_http_output_failures` saves Shaka Packager.** Against a closed port, version 3.4.2 hung in 3 of 3 runs, and with
  `--io_cache_size 0` it exited in 3 of 3. Live, it survived one of two outages of 2.5 s. The publisher therefore accepts its socket
  from systemd, which keeps the port open.

## Two cases that playlists cannot decide

An encoder that numbers from Unix time uploads the same playlist whether or not it restarted during a 7 s outage. The stored
initialization section now needs evidence, and the fragment sequence number in the segment's `mfhd` box supplies it. Without
evidence, the segments are withheld.

ffmpeg sends its WebVTT playlist without the `-headers` option. Accepting it would let anyone write a playlist. `-http_persistent 1`
adds the header, but ffmpeg is known not to resume with it after a restart of the receiver. The playlist is a function of the video's, so the adapter
derives it.

## Still dropped

ffmpeg's outage segment lacks keyframes and is still dropped, now with a report. Audio and video have outage segments of different
lengths, so they resume at different times: with 2 s keyframes and outages of 1.3 to 3 s, up to 5 s apart. The three players then
froze for 0.1 to 3.3 s in six runs, and all continued. [A later change](outage-segment.md) keeps its intact start.
