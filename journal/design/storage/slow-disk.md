# A slow disk beside many streams

> No read or log write under a lock that all streams need. A call that blocks for 4 s stalls nobody; 200 streams on 8 cores remain short of CPU.

## Problem

`ManyCold` stalled its main stream [on a slow disk](../tree/many-streams.md#on-a-slow-disk), and passed on tmpfs. No disk should be able to stall a stream.

## Causes

The first guess was the spool's wait for its fsync. It is bounded at 200 ms, so it cannot empty a player's buffer. A mutex profile of the publisher and a
trace of log writes found two calls that no timeout bounded. `TestNewStreamOnASlowDiskDelaysNoOtherStream` delays each by 4 s.

| Call | Held meanwhile | Before | Change |
|---|---|---|---|
| A new stream opens its snapshot | The lock of the stream table, which every upload takes: 134 s of waiting in one run of 200 streams | All 10 viewers of the other stream stall | The read is outside the lock |
| A line is logged, such as `epoch granted` | The lock of all uploads to the origins. Relays and edges log under their locks too | The publisher's status times out | Logs go through a queue of 8 MiB |
| The spool's fsync, on a disk that is slow but progresses | Nothing, but every segment waited | 200 ms for each segment | Only until one file has taken longer than that |

| Rejected, on paper | Why |
|---|---|
| Move each log call out of its lock | The handler's own mutex and the next new call would bring the fault back |
| Never wait for the log | A crash would lose the last lines. A line waits 5 ms for an idle destination |
| Never wait for the spool | On a healthy disk the wait is short, and lets a restarted publisher repeat what only a failed origin received |

## `ManyCold` itself

`SEGRELAY_LONG=1 go test -run ManyCold ./test/faults`, on 8 cores of a busy 32-core machine. The table has the main stream's worst delivery delay.

| Disk | Before | After |
|---|---|---|
| The machine's own | 1.65 and 0.34 s | |
| An ext4 image in memory | 2.55 s, with 10 stalls | |
| That image, frozen for 1 s of every 1.5 s, alternately | 0.75 and 0.94 s | 0.86 and 0.70 s |
| Each fsync replaced by a sleep of 80 ms | 0.81 s | 0.91 s |

These runs show no gain, and did not reproduce a stall that follows the disk: the only one of the main stream was on the fastest disk. In that run 2.2 s of the delay preceded
the spool. The processes use about 6.4 of the 8 cores on average, and all 800 segments of a second arrive together, so a lack of CPU time is the probable cause.

One run with freezes of 2.5 s stalled two viewers of cold streams before the changes, and was not repeated. With `strace` delaying every fsync of the whole test by 80 ms,
both versions failed before the measurement. Their output was not kept, and the sleep above replaced that method.
