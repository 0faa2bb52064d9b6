# A large edge

**Problem.** 10,000 viewers on 10 cores cost a third more each than 1,300 on 2. One loop accepted every connection, and some locks and scans grew
with the audience. The targets are 1.1 times the cost of 2,000 viewers on 2 cores, and no loop blocked for over 5 ms. **Both are missed.**

Unless stated, runs alternated on an idle 32-core Zen 3 virtual machine, and costs are µs per viewer-second on household lines.

## What the loops shared

| Suspect | Finding | Change in 7e2ba21 |
|---|---|---|
| One accepting loop, and `Engine.mu` | Taken for each connection, and by each busy loop every millisecond | Every loop watches the listener. The list of loops is an atomic pointer, and the lock only guards its growth |
| One `gzip.Writer` | It was on nobody's list. Every join compressed its multivariant playlist under this lock | A pool |
| `samplePaths`, `sweepConnections` | Each visited all of a loop's connections in one iteration | At most 128 and 512 per iteration |
| The descriptor table | In a process with threads, Linux waits for an RCU grace period whenever it doubles. We know that from the kernel's design, and did not time it | The listener has a fixed high descriptor, which replaces the moving duplicate. The table takes 8 MB at the packaged limit |
| The pacer, the address sets | Already atomic | None |
| The session index, the error limiters, the retry schedule | A lock around an append or a few additions. None is among the 45 largest entries of the mutex profile | None |
| The neighbor's table of connections | A lock around a map operation. It is scanned under that lock when an address moves or the neighbor reconnects | None, and not measured |

After the change, 12,000 joins at 3,000 a second on 4 shared Zen 5 cores waited for locks for 105 ms in all. Of that, 65 ms was the Go runtime's locks, 15 ms the
process-wide lock of `crypto/tls` around a `KeyLogWriter`, and 9 ms a loop's own task list.

`SO_REUSEPORT` was rejected without a run. Loops start on demand, so its hash would leave the first ones fuller, and a second process could bind the port unnoticed.
A shared listener instead wakes every parked loop for each connection. The accepting loop still gives the connection to the one that has the fewest.

## Results

`bench edge`, c2901d2 against 7e2ba21. The last two workloads ran side by side.

| Workload | Measure | Before | After |
|---|---|---|---|
| 10,000 viewers, 10 cores | Cost | 675, 668, 652 | 668, 665, 648 |
| | p99, ms | 3,555, 832, 1,188 | 819, 795, 746 |
| 2,000 viewers, 2 cores | Cost | 580, 545, 560 | 584, 579, 510 |
| 19,000 viewers at a fiftieth of the bitrate, 6 cores | Cost | 115, 104, 104 | 109, 112, 102 |
| | p99, ms | 823, 334, 340 | 356, 459, 332 |
| | Iterations above 5 ms, of about 150,000 | 867, 830, 757 | 578, 632, 529 |
| | Above 20 ms; none took 50 | 13, 13, 13 | 6, 7, 4 |

The emulator forwarded over 0.1% of its bursts late in five of the six runs with 10,000 viewers, and in five of the six with 19,000. Those runs count as failed, and their
delays include the emulator's. The machine allows 20,000 descriptors, so 50,000 sessions were not run.

**The cost did not change:** the ratio of the medians was 1.19 and is 1.15, which is within the noise. We had expected the locks to matter.
One run before the change had 26 stalls.

Those ratios flatter the large edge, because the small one ran beside another benchmark. A later comparison at ddce810 separated the two effects. Five processes
with 2 cores each share no lock at all, and load the machine like one with 10:

| Workload | Cost | p99, ms | Note |
|---|---|---|---|
| 2,000 viewers on 2 cores, alone on the machine | 483, 457, 465 | 590, 502, 518 | |
| Five such edges at once, their mean | 664, 632, 598 | 664 to 860 | The emulator was late for 14 of the 15 |
| 10,000 viewers on 10 cores | 655, 658, 652 | 737, 770, 741 | The second run had 29 stalls, whose cause was not traced |

**The large edge costs 1.41 times a small one on an idle machine, and 1.04 times five small ones.** Most of the excess therefore comes from the busy machine, and not
from anything that the loops share. The candidates are its cache, memory bandwidth, clock rate and sibling threads. The generator and the emulator add to each.

Only the accepting was timed by itself, with `--no-keep-alive --bitrate-scale 0.05 --viewers 1600 --edge-cores 10`, where every request needs a connection:

| Loops that accept | Cost | p50, ms | p99, ms | Stalls |
|---|---|---|---|---|
| One | 2,371, 2,381, 2,317 | 283, 291, 279 | 614, 623, 582 | 0, 1, 0 |
| All | 2,313, 2,304, 2,255 | 352, 334, 332 | 479, 485, 496 | 1, 2, 1 |

Waking ten loops costs nothing measurable. p99 fell by a fifth and the median rose by a fifth. More than ten loops were not tried.

## What still blocks a loop

A build that logged each iteration above 5 ms ran with 12,000 viewers on 4 shared Zen 5 cores. It found 571, classified by their longest phase:

| Phase | Count | Observation |
|---|---|---|
| Connections' turns | 315 | In 301 the goroutine changed its thread, or the thread was off its core for over 30% of the time. 14 were on the core, for up to 26 ms |
| Polling | 124 | Always descheduled. This phase also held the write of the previous log line |
| Yielding to the node's other goroutines | 111 | |
| Events, samples and the sweep | 21 | Always descheduled |

No scan is left among them. What remains is the Go scheduler, the kernel's and the hypervisor's. We suspect the garbage collector's assists in the long turns.
Even 500 viewers on 2 cores have about 30 such iterations in a run.

## Admission, and longer segments

| 10 cores | Viewers served | Cost | p99, ms |
|---|---|---|---|
| Default settings; 12,000 try to join | 10,440, 10,198, 9,098 | 726, 713, 745 | 877, 840, 811 |
| 2 s segments, admission off | 10,000 | 697, 730, 684 | 5,702, 2,392, 1,614 |

The emulator was late in all six. In the second row the hypervisor took 10%, 4% and 1% of the edge's cores, and 3%, 0.4% and none of the segments were missing.

## A surge of joins

One profile on 2 shared Zen 5 cores, with 2,000 joins a second at a hundredth of the bitrate and admission off. That overloaded the edge, and handshakes timed out.
Of its busy time, handshakes took 31%, including 14% for the hybrid key exchange and 4% for the signature. Garbage collection took 11%, the join's handler 7%
(half of it building the compressed response) and accepting 3%. Nothing was tuned. Dropping the hybrid key exchange would save at most its ML-KEM half, and weaken the connection.
