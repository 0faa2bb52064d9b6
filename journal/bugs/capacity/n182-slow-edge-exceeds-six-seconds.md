# N182: viewers of an edge that loses most of its CPU fall over 6 s behind

**Partly fixed.** It showed in [runs with one slow edge](row-w03-edge-loses-most-capacity.md), with release ea79850 too.

**Cause.** It is the severe form of [K18](k18-lost-capacity.md#open-the-burst-that-was-promised). The edge had answered the reloads for a segment, and a viewer could not move until that download ended.
A script that then arrives at another edge more than six target durations behind [is sent to the live edge](../../design/players/silent-edge.md), which explains the skipped numbers. Traces of each tick showed two more causes:

- While ingest kept the event loop from running, the loop's last report stayed unchanged, and the CPU's meter took that for the end of the backlog. One edge was late only 3.2 s after the fault.
- The loop yields every millisecond. On a starved CPU that is after each turn, so the node's other goroutines got most of the time.

**Fix.** A slow node counts as failed, so a late edge now fails for the viewers whom it cannot serve in time. It aborts their responses after the header, and they fail over as after a crash.
It does so while its burst would take over three segment durations, and for any viewer whose buffer is empty. The viewer must be a script whose other edge is on time and has room.
A backlog also outlasts a tick without a report, and an overloaded loop runs 16 turns between two yields.

The edge does not answer 503, because a listed URI returns 200. Without the header, a browser would repeat an HTTP/1.1 request at the same edge.
When a proxy aborted one segment in that way after 2.5 s, default hls.js, Shaka Player and video.js had it within 3.7 s, and none froze.

Household viewers watched on one of three edges, on three cores of a shared machine. The fault began 40 ms after a segment arrived, or 200 ms before. Cells are the worst delivery delays of single runs, in seconds.

| Share of a core | Viewers | Before | After |
|---|---|---|---|
| 0.4 to 0.2 | 240 to 280 | Not run | 2.4, with no abort and no stall |
| 0.6 to 0.12 | 360 | 9.7; twice with skipped segments | 4.2, 4.6, 4.8, 6.7 |
| 0.4 to 0.05, which the kernel grants in one block each second | 280 | Three times with skipped segments | 4.8, 5.4, 5.4 |
| 0.4 to 0.075, in slices of 0.2 ms | 200 to 280 | Skipped segments | Skipped segments |

The run with 6.7 s broke the limit for seven segments at its end, when the test read the slow edge's metrics. One more run of the third row, beside a build on the same cores, failed.

| Attempt | Result |
|---|---|
| Abort only responses that have not begun, once the buffer is empty | Paced responses had all begun, and the aborts alone took 2.5 s, so viewers still fell over 6 s behind |
| Hold the deferred reloads for 1.7 s instead of 0.85 s, until the edge is late | The second row took 4.0 and 5.3 s, and one run skipped segments. Removed |

**Cost.** An aborted viewer pays for a failover: Shaka Player avoids the edge for a minute, and default video.js [can lose its audio language](../players/n164-videojs-loses-language.md). Healthy edges are unaffected.

**Open.** In the last row, the node's own work needs nearly all of the CPU. In a profile, the event loop had 7% of the process's time, the watchdog's samples 22%, the runtime's monitor 19% and ingest at least 14%.
The loop then cannot even read the requests in 6 s. Only the end of the process would close their connections. That was not built: it would end the players without a backup, and the watchdog
cannot tell whether the other edges are starved too.

**Tests.** `TestSuddenLossOfMostCPULeavesNobodySixSecondsBehind` and `TestLossOfHalfOfTheCapacityAbortsNoResponse` in `internal/session`, whose simulated transport now aborts too;
`TestLateEdgeAbortsOnlyResponsesThatAnotherEdgeDeliversSooner` and `TestPreemptedWorkerKeepsItsBacklog` in `internal/delivery`; `TestApprovedAbortEndsAWaitingResponseAfterItsHeader` in `internal/transport/server`.
`TestLossOfNearlyAllCPULeavesNobodySixSecondsBehind` in `internal/session` shows the open part.
