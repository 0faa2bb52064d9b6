# The cost of an idle node

> Align periodic work to one timer grid. An idle edge uses 0.96% of a core instead of 1.45%. Its heartbeat interval is **superseded** by hop-cost.

## Problem

With no stream at all, an edge used 1.45% of a core and a regional with 30 watchers 5.4%. That is 17 cores
for 974 nodes on one machine, before any work. The watches carried only a few kB/s, so the bytes were not
the cost. `/proc/PID/task/*/schedstat` showed 328 context switches a second on an edge for about 35 events:
16 heartbeats, 8 to 10 policy passes, 10 admission ticks and the reports. Each event that wakes a sleeping Go
process also wakes the runtime's monitor thread and a spinning thread, about 400 µs in all on these virtual machines.

## Options

Measured with 2 + 2 + 2 + 30 nodes on an idle 8-core machine, 8 s, one run each. Percent of a core:

| | Edge | Regional | Shield | Origin |
|---|---|---|---|---|
| Independent timers | 1.45 | 5.4 | 2.7 | 3.3 |
| The same with `GOMAXPROCS=1` | 1.17 | 3.3 | 1.7 | 2.0 |
| Heartbeats, reports and passes on one 125 ms grid | 0.96 | 2.5 | 1.3 | 2.2 |
| With a stream at 1% of the bitrate: independent timers | 1.64 | 6.2 | 2.7 | 3.6 |
| With the stream: one grid | 1.39 | 4.9 | 1.9 | 3.5 |
| With the stream: one grid and `GOMAXPROCS=1` | 0.96 | 3.3 | 1.3 | 2.5 |

Not built:

- **Slower heartbeats.** At 250 ms, one late heartbeat would be half the silence timeout.
- **Passes driven by the parent's heartbeat,** with the timer only as a watchdog. It saves the same wake-ups
  without depending on clocks, but it needs a watchdog longer than the heartbeat, which delays the detection of a hang.

## Decision

All periodic work is aligned to multiples of 125 ms on the wall clock (`internal/tick`). A regional then reads
its 30 reports in one wake-up. If clocks disagree, only the saving between machines is lost. The policy's interval
rose from 100 to 125 ms for this. Nodes that share a machine should also get a share of its cores through `GOMAXPROCS`.
