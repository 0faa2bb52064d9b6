# A hung edge becomes a closed connection

> A child process kills a hung edge, and does not count a wait for a CPU. Connections close within 0.7 s; default Shaka Player freezes for 0 s instead of 9.5.

## Problem

Our failover figures came from tuned players. With default settings, Shaka Player froze for 9.5 s when its edge got SIGSTOP, and stayed 13.9 s behind
capture, which breaks P5. The packaged unit's watchdog needed 2 s, which is all the buffer that a player has. It was also notified from a goroutine of its own, so
it missed one stuck event loop. `segrelay up` and the scale run had no watchdog at all.

Every player leaves a closed connection at once, and the kernel closes the connections of a killed process. The question was who decides to kill, and when.

## Options

| Option | For | Against |
|---|---|---|
| systemd's watchdog with a shorter timeout | No new code | It counts wall time, so it kills an edge that only waits for a CPU. Its viewers then load the next edge. |
| A parent process that runs the node | It restarts the node too | It must forward signals and the exit status, and every tool that knows the node's process ID would get the parent's. |
| Close the sockets without a kill, with `SOCK_DESTROY` or `pidfd_getfd` | A false alarm keeps the cache | It needs privileges, the listener must be closed and reopened as well, and a stuck loop stays stuck. |
| Keep the listener in systemd and restart at once | ffmpeg would need no shared host name | While the edge fails to start, new connections would wait in silence. |
| **A child process that kills its parent** | The node stays the supervisor's main process, and any supervisor does the restart | In a container, the node must not be process 1. |

Only the first and the last were built. The first is the last with the test of `isRunnable` in `silence.addSample` removed.

## The model

The edge posts a task to every event loop eight times a second, and writes a heartbeat when all have run. The request path is untouched. After a missing heartbeat, the
watchdog samples `/proc` every 25 ms. An interval counts in full if no thread is runnable, as after SIGSTOP or in a deadlock. Otherwise it counts only with the CPU time
that the edge received, which is the whole interval for a loop that spins and almost nothing for a starved one. The watchdog counts its own samples instead of reading a clock, so a
pause of the whole machine adds one interval. At 625 ms it kills.

We considered doubling the timeout after each kill to prevent a storm. That would have slowed the answer to a second real hang, and the cause of a false alarm is observable.

## Measurements

One AMD EPYC virtual machine, whose other cores ran other tests.

| Case | Result |
|---|---|
| SIGSTOP, 20 times in turn | The connection closed after 524 to 650 ms, and the next one was refused |
| The progress check blocks; it spins; the process group is stopped | Exit after 642 to 700 ms |
| The edge has `SCHED_IDLE` on one CPU with four busy processes, for 30 s | Not killed, although one response took 3.8 s. **With a plain 625 ms timeout it was killed within 5 s** |
| The edge and its watchdog are both stopped for 2 s | Not killed |
| Cost on an idle edge | 0.57% of a core for both processes instead of 0.28%, and 4 MB of private memory |

Frozen seconds with default settings, as the median and range of three runs of `go run ./bench players --scenarios edge-restart`. The row for 2 s is the same build with that
`watchdog.Timeout`, run alternately. The row without a watchdog is one run of c15e4e7.

| Watchdog | hls.js | Shaka | video.js | hls.js, parts | Shaka, parts | video.js, parts |
|---|---|---|---|---|---|---|
| None | 0 | 9.46 | 0 | 1.27 | 10.05 | 2.38 |
| 2 s, as the unit had | 0 | 1.68 (1.37-1.78) | 0 | 1.43 (0.49-1.83) | 1.28 (1.23-1.60) | 1.53 (1.40-2.05) |
| **625 ms** | 0 | 0 | 0 | 0 | 0 (0-0.43) | **1.16 (0.70-1.80)** |

video.js with parts misses the limit of 1 s. It gets the error after 0.7 s, tries every other rendition on the dead edge, and moves only when its next steering response arrives, 0.4 s
later in all three logs. That is in the player. With a [neighbor](address-takeover.md) that answers on the same address, it froze for 0 to 0.2 s.

With a shared host name, Chromium's own player, ffplay and mpv froze for at most 0.1 s in three runs, which is the resolution of the test. Without one, ffmpeg and mpv ended at the refused
connection in both of two runs, as they do after a crash, while Chromium and ffplay played on. Default Shaka Player also survived a hang of its backup 12 s after the first, in both runs.

## Wrong guesses

- We first measured ffmpeg with `-re`, expecting a buffer of three segments. It reads on demand, so its 0.2 to 0.5 s were the reconnect. The tests now use ffplay.
- The test clusters keep a paused edge down until the test resumes it, so that existing tests kept their timing. That hides the restart, which could draw players back to a
  cold edge. The tests of this entry and the scenario `edge-restart` therefore send a bare SIGSTOP. The restart harmed nobody.

## Shaka Player's buffer

Later runs on five cores of a busy Intel Xeon contradicted the 0 above. Shaka Player froze for 0.90 s in one of three, when the edge hung during a segment. The connection closed after 0.7 s, the
player waited 1.4 s before its retry (1 s, ±50%), and 6 Mbit/s took 0.55 s in the backup's slow start. Its buffer had held 1.75 s. Four players in each of three alternating runs:

| Start | Frozen, s | Capture to screen, s | First frame, s |
|---|---|---|---|
| Three segments from the live edge (48a5cfa) | 0 (0-1.04) | 4.16 (3.54-4.38) | 0.52 |
| **Four** | 0 in all 12 | 5.13 (4.54-5.61) | 0.54 |

One more second is a real cost for a rare fault. We chose it because whole segments are the default for the sake of failovers, and a viewer who needs less latency has parts. Longer segments need no fourth one.

Two cases kept three segments at first. A separate audio playlist is complete, so Shaka Player chose its own start; its first playlists now have `HOLD-BACK=4`. Without steering it cannot be told from hls.js,
which now starts one second further behind too (4.6 s). A session without a backup edge keeps three. Four players in each of two alternating runs of `edge-restart`:

| Stream | Frozen before, s | After | Capture to screen before, s | After |
|---|---|---|---|---|
| Separate audio | 0 | 0 | 4.37 (3.92-11.95) | 5.06 (4.46-5.29) |
| No steering | 0 (0-0.91) | 0 | 4.17 (3.47-4.32) | 4.50 (4.38-5.38) |
| Both | 0 (0-1.79) | 0 | 4.12 (4.03-4.22) | 5.28 (4.63-5.29) |

The two runs of the first row did not hit the phase that freezes. Its first frame came after 0.47 s instead of 0.79 s.

## video.js with parts

| Cause | Change | Frozen, s |
|---|---|---|
| | None | 1.47 in one run, and 0.70 to 1.80 before |
| It counts the open segment as complete, and so started 0.76 to 1.54 s behind. It also moves only with a steering response, and had no request pending 44% of the time | [`EXT-X-START`](startup.md#one-rendition-of-parts), and a `TTL` of 0.1 s after a held request | 0.97 (0.35-1.23) for six players |
| That start counted the preload hint | The whole hold-back, which is 1.65 s behind | 0.63 (0-1.13) in three runs, and later 0.83 (0.53-0.98) in six |
| The steering response came 0.5 s after the kill, because the backup waited for the tree's report | The backup checks `/livez` every 0.3 s while it steers a script of parts. A refused connection to an edge that has answered before needs no report | 0.43 (0-0.63) for 18 players in six runs |

The first two changes were not measured apart. The short `TTL` raises such a viewer's steering requests from 0.44 to 0.74 a second. A freeze remains because
video.js loads again from the part that it is playing, and Chromium waits up to 0.85 s for the next keyframe.

With a request always pending, a drain more often finds one whose hold ends before the next segment starts. That froze video.js for 0.23 s in one of four drains, so such a request now leaves the move to the next.

## A restart between two steering requests

In one of three runs of `edge-restart` at c476367, video.js with whole segments froze for 6.17 s. A steering response arrived 0.1 s after the kill, before the report. At the next request, 1 s later, the edge had
restarted, so the backup never moved the player, which had excluded every rendition and waited. The backup's check now records a response that follows a refused connection, and steering moves players for one `TTL` after that.
None of 18 players in three runs then froze. Two of them had a response within 0.03 s of their first error, and were moved by the next. The earlier build was not run alternately.

## Shaka Player where nothing closes the connection

In Shaka 5.3.8, a steering response only reorders the URIs of later requests, and the next reload waits for the present one. Only a completed download triggers a switch, and only DASH sets a playback rate. So nothing that a
server sends ends the timeout of 10 s, and the freeze stays. The player does jump over a gap in its playlist.

| The backup's playlist | Latency afterwards |
|---|---|
| The whole window | 13 to 14 s |
| Six segments, for a first reload that is further behind (55502b7) | 7.1 s. We had expected its seek to 5 s after the window's start, but the jump to the first segment comes sooner |
| **From where a new player starts, for the same reloads** | 4.36 s (3.61-5.05) for eight players |
| At most eight segments for every script | Not built: no viewer could pause or rewind |
