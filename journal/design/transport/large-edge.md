# A large edge

> Every loop accepts, each iteration's work is bounded, and a surge collects garbage less often. 10 cores cost 1.41 times as much per viewer as 2 on an idle machine, and 1.04 times five separate edges; 0.1% of the iterations exceed 5 ms; both targets are missed.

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
| 10,000 viewers on 10 cores | 655, 658, 652 | 737, 770, 741 | The second run had [29 stalls](#stalls-on-a-fresh-machine) |

**The large edge costs 1.41 times a small one on an idle machine, and 1.04 times five small ones.** Most of the excess therefore comes from the busy machine, and not
from anything that the loops share. The candidates are its cache, memory bandwidth, clock rate and sibling threads. The generator and the emulator add to each.

Only the accepting was timed by itself, with `--no-keep-alive --bitrate-scale 0.05 --viewers 1600 --edge-cores 10`, where every request needs a connection:

| Loops that accept | Cost | p50, ms | p99, ms | Stalls |
|---|---|---|---|---|
| One | 2,371, 2,381, 2,317 | 283, 291, 279 | 614, 623, 582 | 0, 1, 0 |
| All | 2,313, 2,304, 2,255 | 352, 334, 332 | 479, 485, 496 | 1, 2, 1 |

Waking ten loops costs nothing measurable. p99 fell by a fifth and the median rose by a fifth. More than ten loops were not tried.

## What still blocks a loop

Commit 477efbe logs each iteration above 5 ms into Go's execution trace, with its thread's CPU time. The load was 19,000 viewers at a fiftieth of the bitrate on 6 cores, joining at 2,000 a second.
A run has about 230,000 iterations. There are three causes.

1. **Garbage collection during the joins.** A TLS join allocates 95 kB, 70% of it in the handshake. With 5,000 joins on 2 Xeon cores, 51 collections covered a fifth of the time and 143 of the
   168 long iterations. We had suspected assists. Instead the loop waits for a processor or a core that a mark worker holds.
2. **The kernel's placement of threads.** Without a collection, most long iterations are spent off the core while Go counts the loop as running.
3. **The hypervisor.** With one binary, runs had 84 to 105, 181 to 236 and 486 to 568 long iterations when the machine's 32 virtual processors waited for the host for 0.4, 15 and 40 s in all.

After the joins, 9 s had 16, 43 and 78 in those three conditions. The periodic scans of sessions take over 3 ms, but run outside the loops. The quietest trace had 18 such runs and 7 long iterations outside a collection.

| Variant, three runs with two side by side | Iterations above 5 ms | Above 20 ms |
|---|---|---|
| Unchanged | 545, 464, 309 | 3, 10, 1 |
| Each loop has its own thread, and never yields | 629, 454, 298 | 9, 12, 3 |
| Those threads pinned | 525, 377, 359 | 3, 1, 0 |
| Pinned, with a time slice of 0.1 ms | 271, 223, 318 | 6, 6, 7 |
| Pinned, under `SCHED_FIFO` | 252, 162, 212 | 27, 23, 26 |
| No collection at all, at 2.3 GB | 296, 141, 162 | 7, 1, 0 |
| No collection, and pinned | 103, 25, 32 | 0, 0, 1 |

**No variant reaches zero,** even without a collector. Pinning would also collide with other processes on a shared machine, so the threads stay as they are.
We kept [fewer collections](#a-surge-of-joins). With one benchmark on the machine, they lowered the count from 392, 370 and 299 to 258, 191 and 143, and that above 10 ms from 33, 24 and 18 to 25, 10 and 9.
The delivery p99 did not change: 313 to 610 ms before, and 332 to 565 after.

## Stalls on a fresh machine

18 further runs with 10,000 viewers, on three fresh virtual machines, logged each stall. The first such run on each machine had 166, 761 and 195 stalls, and the other 15 had none.
The sampled stalls of a run fell within one second, just after the last join, on fast and slow lines alike. No iteration took 50 ms. In the third of those runs, no process was paused for 200 ms, and segments reached the edge within 100 ms.

Those kernels boot with `deferred_init=lazy`, and begin with a few GB of free pages. In the second before the stalls, the free pages rose from 3.0 to 4.7 GB and user time fell by half.
We infer that TCP lost packets or time while the kernel initialized more memory. A later run showed the same step without a stall. On a fourth machine, writing 16 GB first took a minute, and its first run had no stall.
The earlier run with 29 stalls recorded none of this, so its cause is only probably the same.

## Admission, and longer segments

| 10 cores | Viewers served | Cost | p99, ms |
|---|---|---|---|
| Default settings; 12,000 try to join | 10,440, 10,198, 9,098 | 726, 713, 745 | 877, 840, 811 |
| 2 s segments, admission off | 10,000 | 697, 730, 684 | 5,702, 2,392, 1,614 |

The emulator was late in all six. In the second row the hypervisor took 10%, 4% and 1% of the edge's cores, and 3%, 0.4% and none of the segments were missing.

## A surge of joins

One profile on 2 shared Zen 5 cores, with 2,000 joins a second at a hundredth of the bitrate and admission off. That overloaded the edge, and handshakes timed out.
Of its busy time, handshakes took 31%, including 14% for the hybrid key exchange and 4% for the signature. Garbage collection took 11%, the join's handler 7%
(half of it building the compressed response) and accepting 3%. Dropping the hybrid key exchange would save at most its ML-KEM half, and weaken the connection.

`crypto/tls` offers no way to replace its key exchange, so the part that can be tuned is the garbage. 5,000 joins at 1,000 a second on 2 cores, with a hundredth of the bitrate, were measured for their first 6 s.
The three builds ran side by side six times. Cells are medians and ranges.

| Step | µs per join, with its first seconds of play | Iterations above 5 ms | Startup p99, ms | Memory, MB |
|---|---|---|---|---|
| Before | 1,749 (1,603–1,909) | 106 (74–178) | 590 (577–827) | 145–151 |
| The heap may grow by 2 s of allocations, up to four times its scanned part (5b32db8) | 1,667 (1,537–1,952) | 49 (29–107) | 559 (524–741) | 194–213 |
| One cipher for a handshake's records instead of seven (5bc9125) | 1,675 (1,515–1,872) | 38 (33–74) | 590 (514–688) | 199–214 |

The first step gains 5% in five of the six rounds, and costs 12 kB per viewer. We expected all of that to be released after the surge, but 95 s after 1,300 joins an edge had 176, 173 and 169 MB instead of 169, 167 and 169.
The second removes a tenth of the allocations at most, and has no measurable gain in time. Compressing the multivariant playlist, 64 µs on a Xeon, stays: the low-latency profile of HLS requires gzip.
