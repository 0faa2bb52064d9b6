# The writer on a starved machine

> A delay that the standby or its claim shares does not count against the writer. No takeover in 724 pauses of all links, against 5 in 242.

## Problem

On machines with much steal time, [the promise check](../testing/promise-full-load.md#thirty-runs-on-3eb6d1a-after-those-fixes) saw a replay at a takeover (seed 13011), takeovers without a fault (13007, 13014),
and untraced violations (12017, 13028). Those histories were not kept. The causes below reproduce the same violations, but nothing proves that they caused the originals.

## Method

The long promise check ran for 120 to 300 s with 36 viewers at 20% of the bitrates, on a shared 32-core virtual machine. A script took CPU time away in one of four ways, which the check did not know of.

| Mode | Disturbance | Runs on `d6e277a` |
|---|---|---|
| Machine | SIGSTOP of all processes together, 0.35 s on average and up to 1.8 s | Two. Only delays. One hint was withdrawn by a logged pause of the publisher that directly followed such a pause |
| Process | Independent SIGSTOPs of each process, 90 ms on average, for 60% of a burst | Two. Delays, and one refused hint |
| Checker | SIGSTOP of the checker alone, for 0.2 to 0.8 s. It holds both encoders and every link's proxy | Two. **Takeovers without a fault** |
| Busy | The whole cluster on one core, beside 10 to 40 busy loops in bursts of 6 to 14 s | One, and four on later builds. This is far worse than 80% steal time, and found everything else |

## The replay

After a writer had lost variants, the standby started one segment earlier, so that the viewers of those variants need not wait for its next segment. With parts it never waits, and with
unaligned keyframes the step added to the usual overlap.

| Option | Result |
|---|---|
| Repeat only a whole segment that ends with the writer's | It worked in a unit test, but the viewers of the remaining variant still see 1 s twice |
| **Delete the rule** (`f3f0c36`) | No extra replay. With whole segments, the stopped variants resume after 3.06 to 3.12 s in six runs, instead of 2.6 s. That can exceed a buffer of three segments by 0.1 s |

Seed 13011 with only the episodes of failing encoders then violated no promise in one run of 200 s, and had four misses of a speed target.

## Takeovers without a fault

| Build | Pauses of the checker | Takeovers |
|---|---|---|
| `d6e277a` | 242 | 5 |
| The standby needs a part that arrived after the writer's was due (`914efba`), and `60459e3` | 242 | 5, and one while the encoders were stopping |
| And the claim's own delay does not count (`710813d`) | 481 | 0 |
| `f6ed050` | 243 | 0 |

**The cause was a stale claim.** A claim says that the standby's encoder is on time. When the links paused, it waited beside the writer's parts, and was read first.
The origin compared a statement that was 0.7 s old with the present silence. A claim now carries its time, and the origin, which already measures each publisher's clock, adds the delay to the standby's wait.
The correction is at most 1 s, so a step of that clock can delay a takeover but not prevent it. Until the estimate has followed such a step, for up to 30 s, only the rules for segments and closed connections apply.

**Wrong guess:** that the encoders' phase was the cause. If a common pause begins just after the standby's part and just before the writer's, the writer has no slack left. That fault was real,
in 318 of 2,400 combinations on a virtual clock and now in none, but its fix alone changed nothing in the second row.

A third cause was found by reading. A blocked write of the [receipts](../ingest/crash-receipts.md) delayed the response to a pushed part by 200 ms, which is all the slack of 200 ms parts. In a stream with parts,
it now waits a quarter of a part, except for subtitles (`60459e3`). The check's slow disks do not delay that write, so it does not explain seed 13007.

| Rejected by reading | Why |
|---|---|
| A longer lease, because a death closes connections | An encoder that pushes HLS or sends SRT closes nothing when it dies. And a hang already costs the segrelay player 0.37 of the permitted 0.5 s |
| A lease of `PART-HOLD-BACK` less 0.2 s | It changes nothing for 200 ms parts, and gives longer parts the margin at which Shaka Player sometimes freezes |
| Messages of progress from the writer | A process without CPU time sends none |
| A longer memory of late parts | After one pause, a real death would stall viewers for as long as that memory lasts |

A writer that alone stops for one part duration is therefore still replaced. At that moment nothing distinguishes it from a hung one.

## Other faults

| Rule | Cause | Fix |
|---|---|---|
| P1 `one-body-per-number` | Every neighbor missed the claim's 600 ms, so an origin granted as in a split network, while the writer continued on the other | An origin that nobody answers keeps a running writer for up to 30 s (`710813d`). No fork in two later runs. One remains possible if only a lagging node answers |
| P3 `frame-times`, `aligned-variants` | An SRT variant resumed after 9 s. It arrived over 1 s later than its sibling, so it was matched by arrival, one segment off | A connection that shared a clock keeps it after a pause, up to a skew of 3 s (`ccaba38`) |
| An unreported loss, found by reading | The report of lost SRT packets was suppressed for a minute after the previous one. Whole lost keyframe intervals left no other | The missing frames are counted (`537f14b`) |
| Seed 862 of `TestLossOfTheUpperTiersSchedules`, on `d6e277a` too | Only the edges had survived, with the same head as the origin's disk. They had nothing to copy, so they did not confirm that disk, and the numbers jumped to the clock | An equal head confirms it (`f6ed050`). 3,000 seeds pass |

The simulation does not model a claim's delay or the rule for an origin that nobody answers. Tests in `internal/origin` cover them.

## Delayed uploads

In the busy mode, segment 151 was published, 149 and 150 were given up, and then both arrived with their playlists. A late body counted as a repeated upload, and two of them as
[an encoder's restart](../ingest/encoder-restart.md). The check reported `content-order` three times.

| Option | Result |
|---|---|
| A late body never counts | Rejected by reading. After a restart of the publisher, or at the number of a lost upload, it is the only evidence in a new process's first playlist |
| **It counts only if the playlist has shrunk, and every paired body in it has arrived again** (`8c30f5d`) | All 42 cases of `TestDelayedUploadsAreNotARestart` failed before and pass now. Each ends with a real restart under the same names |

By reading, three cases still look like a restart. None was seen:

- Without dates, an encoder's very first uploads are overtaken. A restart sends the same sequence.
- A delayed playlist ends before the first entry that this publisher has seen of the run.
- A playlist overtakes a whole playlist length, and is shorter than the previous one.

## Subtitles at a takeover

The encoders' video was many seconds behind their subtitles, and all renditions resumed at the video's time. The standby repeated 3 to 14 s of subtitles in three takeovers.

| Option | Result |
|---|---|
| Skip the subtitles whose dates precede the head's end | Rejected by reading. A standby's encoder whose clock is an hour behind would lose an hour of subtitles |
| Resume each language at its own head | Not built. One time for all languages keeps their discontinuity at the same cue |
| **Skip the writer's lead of subtitles over video, less the video that the takeover skips** (`f221c9e`) | The lead compares two dates of one writer. A segment that was only partly published is repeated, so no cue is lost. Covered by `TestTakeoverDoesNotRepeatSubtitlesThatLedTheVideo` |

Neither fix has been run in the busy mode.

## Dates after a slow restart

Without any steal time, seeds 14010 and 14014 violated `aligned-dates`. A restarted publisher bound its port, started 5 to 6 s later, and then read six rounds of undated playlists at once.
They no longer listed the saved anchors, so audio was aligned by arrival, 0.66 and 1.25 s off. `TestBackloggedPlaylistsKeepTheDatesAlignedAfterARestart` reproduces it with 0.64 s.

| Option | Result |
|---|---|
| Always extrapolate from the saved anchors | [Rejected earlier](../ingest/media-timeline.md): unlisted durations may be irregular |
| Bind the port only when ready | Not built. It loses those uploads, and a socket from systemd has a backlog anyway |
| **Extrapolate if the durations were regular on both sides of the outage, and the arrival differs by over 200 ms** | No skew in that test. 600 generated encoders pass. The two seeds were not run again |

Arrival still decides after more than 16 unlisted entries, and with irregular durations. The snapshot records for each playlist whether all remembered entries, up to 256, were regular.
A first version compared only the longest duration, which misses an encoder with a rare short segment.

## The skipped number at a restarted edge

A viewer got no playlist for 13 s, because one of its two edges was restarting and the other was starved. It was then ten segments behind, and the restarted edge listed nine.
**This is not fixed.** The only complete fix is that a cold relay waits for its whole window, which was measured by raising `liveEdgeSegments` above the window's length.

| First viewer's startup at a cold edge | Nine segments | The whole window |
|---|---|---|
| Reference load, 40 ms round trip to the origins, 1 Gbit/s; three alternating runs | 0.62, 0.69, 0.82 s | 1.47, 1.93, 2.11 s |
| The same at 100 Mbit/s | 1.45, 1.54, 1.56 s | 4.82, 4.98, 5.04 s |
| `TestColdStreamsUseOnlyWhatTheLiveEdgeLeaves` in the long mode, slowest of eight; one run | 3.4 s | 8.1 s, and the test fails with three refused joins |

Every viewer who moves to a cold edge would wait as long. That exceeds the buffer of a viewer of parts, to help one who has already stalled for 6 s. A rule for restarted processes alone
has the same cost in a rolling restart. A plain reload does not say where the viewer is, and a playlist's first MSN may not decrease, so the edge cannot extend its playlist for that viewer alone.

## Still open

All but the first were seen only in the busy mode. Its last run, on `f6ed050`, still violated P2, P3, P5, P6 and P7.

| Rule | Cause |
|---|---|
| `watching-not-refused`, `cdn-served` | An edge takes slow parents for isolation, and answers held requests with 503. It also happened in two runs of the checker mode. One viewer got 429 for its byte rate. These runs predate any change to the edges |
| `nothing-dropped`, `hint-is-listed` | An upload that its successor overtakes by 200 ms becomes a gap, which is reported. The check's SRT encoder reconnects after 2 s without an answer. A starved writer is replaced |
| `published-or-reported` | In two runs, the last segments before an SRT encoder closed its connection. Probably they never left its send queue: in one run, two were written after the publisher had seen the close |
| `aligned-dates` | A restarted publisher aligns a stream without dates by arrival, and was 0.61 s off. It [still does](#dates-after-a-slow-restart) after a long outage |
| `viewer-sequence` | A viewer that is ten or more segments behind [skips numbers at a cold edge](#the-skipped-number-at-a-restarted-edge) |
| `matching-initialization` | The checker's fault: its encoder still uploaded the first run's backlog after the second run's initialization section |
| `true-timeline` | A variant stopped after 0.8 s of a segment. `fillStoppedTracks` copies the sibling's later segments as gaps, so no entry covers the other 0.2 s. Dates and numbers stay right. The gaps would have to share that remainder, each within the target duration |
| `both-ends-agree` | Within one burst, parents counted 100 more segments than their children, who counted 85 retries. The difference was constant before and after it. Probably a cancelled span: the child counts one retry, while a starved parent may have sent several records. The check allows one for each retry. `fetched-once` held |
| `becomes-saved` | A delay, not a loss. All 15 printed cases, of 116 in five runs, had their deadline in a burst or within 0.7 s after it. Thirteen were reported as saved at most 1.9 s after the burst. In the other two, the check killed every process before the burst ended, and they were reported as saved within 2 s of the end of that outage |
| `standby-takes-over`, `independent-backup` | Not traced. The first is a limit on time |

An origin that fails together with the writer [still costs up to 2.4 s](takeover.md#beside-a-paused-origin).

## Real takeovers

On `f6ed050`, on loopback and six cores, 24 takeovers of `TestNoViewerStallsAtATakeover` stalled no viewer. Twenty of `TestPlayersPlayThroughTakeovers`, with SRT and pushed parts, froze none of the four players.
