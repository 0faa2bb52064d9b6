# A hung edge becomes a closed connection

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
