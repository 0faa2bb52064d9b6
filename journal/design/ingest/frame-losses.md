# Frames that a connection loses

> Count every dropped frame; cut holes at the shared boundaries. Frames written = published + reported.

## Problem

Three of [thirty promise runs](../testing/promise-sources.md) violated a rule with RTMP or SRT, and their logs were lost. Seeds 9006 and 9021 were replayed with
6 viewers on starved CPUs. Neither repeated its violation, but a seed fixes the fault schedule, which narrowed the causes. Each was then reproduced on virtual time.

## Seed 9021: an interval neither published nor reported

Everything that holds received media was checked for each way in which a connection ends.

| Holder | Defect | Now |
|---|---|---|
| The packager's probe | Dropped at a close or a change of format, with a report that named no rendition, or with none | Counted and reported |
| The packager's renditions | Frames before a keyframe, and overlaps after a reconnection, were dropped silently | Counted and reported |
| The last PES packet | Dropped silently after a timeout or at the publisher's exit, and after a shutdown if it had no padding | Passed on at every close, or reported if it may be truncated |
| SRT's receive buffer | Unread packets were reported only after a shutdown | Reported at every close |
| The continuity counter | It has 4 bits, so a loss of 16 transport packets gave a corrupt picture and no report | SRT's sequence numbers show such a loss |
| RTMP's chunks, an fMP4 box | None: an incomplete one is reported as an interrupted connection | |
| The sequencer at a takeover | None found | |

The seed has an encoder run of one keyframe interval, which fits the first row. A second cause fits as well, and the record cannot tell them apart: gosrt's
`Close` discards unsent packets, and the checker's encoder closed directly after its last write. Ten packets written before `Close` were not all sent in 20 of 20 trials.
The earlier guess, a frame within SRT's latency, was wrong, since the listener already waited for those.

The model is now one equation for each track: frames written = frames published + frames reported. `TestEveryFrameOfDyingConnectionsIsPublishedOrCounted`
checks it. The old packager failed 100 of 100 seeds.

Publishing a lone interval was rejected. It would start a run, with a discontinuity for every viewer, for a connection that has already closed.

## Seed 9000: a segment of 0.503 s

A variant lost one second of frames. Its last picture was extended to the longest valid segment, 1.499 s, and a filler took the rest. Its sibling had two
segments of 1.001 s, so one MSN stood for two times. An existing test even expected that cut.

A hole is now cut at the run's boundaries, or where they were due if every variant lacks them. The old cut failed 87 of 100 seeds of
`TestVariantsKeepTheirSegmentTimesThroughHoles`. The filler still holds the audio frame that starts in it, because a sample belongs to the part
that covers its DTS. In that respect the rule was wrong.

## Seed 9006: a hint that was never listed

The first guess was a race between parts and repair at the origin. The schedule showed an encoder without audio from 123.6 to 126.6 s, and the origin's
partition from 126.0 to 134.5 s. In the replay's log, the packager took the audio's return after 3 s for a jump of the timestamps and started a new run.
An origin that catches up passes through the playlist before that discontinuity, with its hint, 8 s after the encoder's fault.

The discontinuity was the defect: the video had never stopped, and it lost up to a keyframe interval. Multiplexed audio that resumes at the video's time now continues the run.
After a real takeover, a node that catches up still shows the old writer's last hint for a moment, and answers it with 404 once the next segment arrives.

## Seed 9119: a join without one variant

Two connections of one keyframe interval closed 13 ms apart, so only the second one's records described both. Their MSNs were equal, and an edge chose
between the descriptions in map order until the next segment. The later time of ingest now decides. A join within those 13 ms still gets one variant.
