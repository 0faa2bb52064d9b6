# Where the time goes at full size

> Compare a round at full size with what the machines could do. The p99 is 4.6 to 8.5 times the limit; the edge machines are busy, and the tail is stolen CPU time.

The job is one round: a segment goes from the start of its upload to the last byte at 900,000 viewers, while 300,000 more play parts.

## The table

Commit fa02bb6, one run of [`bench/scale`](../../../bench/README.md#many-hosts) with `--idle 5s --hold 30s --fault-duration 10s --recovery 16s`: 1.2 million viewers and 974 nodes on 256 AMD EPYC virtual machines with 1,952 cores.
The figures cover the 30 rounds of the peak, in ms from the start of the upload. A sample is one segment at one node or viewer.

| Phase | Limit | Half | 90% | 99% | Last | Long tail | The machines' CPU time up to the 90% | Why the last were last |
|---|---|---|---|---|---|---|---|---|
| An origin holds it | | 20 | 40 | 93 | 93 | 53 | Upper tiers, first 70 ms: 7% computing, 9% sending, 0.2% on disk, 9% stolen, 76% waiting for the segment | Not traced. The origins' machines lost 19% of their CPU time, and up to 38% |
| A shield holds it | | 30 | 66 | 100 | 143 | 77 | The same | Waiting for the origin, which explains all but at most 26 ms up to the 99% |
| A regional holds it | | 38 | 81 | 123 | 198 | 117 | The same | Waiting for the shield. Single machines lost up to 64% |
| An edge holds it | | 66 | 107 | 196 | 497 | 390 | Edge machines, first 50 ms: 90% waiting for the segment | Not traced. Seven edges changed their parent without an injected fault |
| **A viewer has it** | **100** | **336** | **606** | **852** | **2,494** | **1,888** | Edge machines, 70 to 610 ms: 35% computing, 40% sending and receiving, 0% on disk, 11% stolen, 14% idle | Slower machines, not more work. The tenth of the machines with the worst p99 lost 20% of their CPU time and carried 16 Gbit/s; the best half lost 7% and carried 20. The last viewer was moved from an edge that lost 39% to one that lost 37% |
| A viewer has a part | | 74 | 129 | 209 | 1,963 | 1,834 | Not separated from the row above | The two worst traced viewers met machines that lost 45 and 47% |
| A join gets its first media, from its request | | 49 | 471 | 3,162 | 12,059 | 11,588 | Edge machines, all joins: 43% busy, 15% stolen, 42% idle | Waiting for [evidence of room](../../bugs/capacity/k17-surge-behind-proxy.md). The last join waited 3 s at each of four edges that were 1 to 7% full |

**The p99 is 8.5 times the limit.** On the steadier machines of the comparison below, it is 4.6 times.

**The limit.** An edge machine has 8 cores for about four edges and their viewers. A round gives it 1.80 GB of segments and 0.12 GB of the last part, each byte encrypted, written to loopback, read and decrypted.
A program that does only that, with OpenSSL's AES-128-GCM, 64 KiB writes, warm caches and one process per core, reached 16.5 to 25.4 GB/s on the 23 edge machines of that comparison, with a median of 19.8.
That makes 97 ms, and three hops add 1 ms each. The limit leaves out HTTP/2, the verification, and the time on the tree's links, which can overlap with it. No limit was measured for the other rows.

**The shares** come from `/proc/stat`, read every 10 ms on each machine and summed by the offset from the round's start on the first machine's clock. Computing is user time, sending is system and softirq time, and disk is iowait.
The nodes' times come from their histograms, so they are upper bounds of buckets.

| Whole peak, from `/proc/PID/stat` and `schedstat` | User, in cores | System, in cores | Threads waiting for a core |
|---|---|---|---|
| 900 edges | 263 | 311 | 757 |
| 1,800 load generators | 233 | 196 | 1,280 |

## What stands in the way

No speed work followed.

- **The edge machines are busy,** so each needs less to do. The edges use 574 cores and their viewers 429, where the limit's program would use 223 for the same bytes.
  Over half of the edges' time is in the kernel, and [a program that only sends](../transport/roofline.md) costs as much as an edge. The viewers' 43% would not be on a real edge's machine.
- **The long tail is stolen CPU time.** An edge learns of it only when it is late, and may then move viewers to an edge that is losing its CPU too.
- **Joins wait.** Viewers on loopback look like viewers behind a proxy, so an edge without a configured limit asks for evidence of room, and delays some segments for its probes.

## The faults of that run

| Phase | Segments in ms: half; 90%; 99%; last | Stalls | Stall seconds |
|---|---|---|---|
| Joins | 225; 557; 819; 3,333 | 208 | 37 |
| Peak | 336; 606; 852; 2,494 | 86 | 7 |
| 12 machines lose half of their CPU | 336; 639; 918; 3,994 | 2,625 | 733 |
| One node per tier crashes | 319; 623; 918; 2,961 | 1,582 | 670 |
| One node per tier hangs | 344; 688; 950; 2,655 | 15 | 5 |
| The encoder is killed | 385; 1,147; 2,228; 3,620 | 1,750 | 209 |
| A zone is killed | 377; 754; 1,180; never | 344 | 294 |

The delays are those of viewers whose edge did not fail, and the stalls are everyone's. **The run missed 36 targets, and broke P3, P5 and P6.** No byte was wrong, and every listed URI was served.
Nine viewers skipped four segments after the loss of the zone. 79 joins were refused, and there were 8,107 steps down.

[The run of 856bb16](scale-unconfigured.md) had 12 stalls and a p99 of 467 ms. Its edge machines lost 4.5% of their CPU time at the peak, and these 10.1%, after 14.8% during the joins.
An edge needed 0.64 cores instead of 0.42, and a machine's load generators 1.86 instead of 1.50. Each of the 35 worst stalls and delays involved a machine that lost 17 to 74% in one second,
and the ten longest stalls one that lost 74%. That is [K18](../../bugs/capacity/k18-lost-capacity.md).

## The code or the machines?

ea79850 and fa02bb6 ran alternately on one set of 28 machines, with the same plan and load generator: 120,000 viewers at 2,000 joins a second, 100 nodes, and the phase `slow`. At the peak those edge machines lost 2 to 5%.

| Three runs each | ea79850 | fa02bb6 |
|---|---|---|
| Cores per edge at the peak | 0.388, 0.394, 0.386 | 0.394, 0.414, 0.405 |
| Peak p99 of segments, ms | 393, 393, 393 | 467, 467, 459 |
| Peak p99 of parts, ms | 115, 125, 104 | 115, 127, 113 |
| Stalls | 0, 0, 6 | 0, 0, 0 |
| Startup p99, ms | 336, 279, 277 | **5,440, 4,948, 4,653** |
| Refused joins | 0, 0, 0 | 155, 173, 163 |
| Largest edge at the peak, MB | 221, 209, 215 | 225, 231, 228 |

The bug fixes therefore cost 4% of an edge's CPU time, 70 ms of the p99, and seconds of startup in a surge from nearby addresses, which is [K27](../../bugs/capacity/k27-refusals-with-room.md). They do not explain an edge's 0.64 cores.
Whether ea79850 would have stalled fewer viewers on the slower machines was not measured.

## Beyond the limits

Each row is one run of fa02bb6 on 28 machines, whose edge machines lost 6 to 12% of their CPU time on average, and over 50% in single seconds.

| Case | Result |
|---|---|
| 180,000 viewers offered to 90 edges | 144,082 admitted. 546 stalls of up to 3.9 s; 9 viewers skipped numbers, and 23 delays broke P5. In the traced case, a late edge moved 1,407 of its 1,638 viewers within a second ([N167](../../bugs/capacity/n167-order-of-moves.md)), and the others were too full to answer them in time |
| 360,000 offered | 145,004 admitted. 815 stalls of up to 10.3 s; 12 skips, and 561 violations of P5 |
| The writer and one node of every tier hang together, with 120,000 viewers on 100 nodes | The grant took 3.1 s and skipped 36 MSNs ([N282](../../bugs/storage/n282-skip-beside-failed-origin.md)). 111,720 stalls of up to 3.5 s |
| The same with 974 nodes, and 18,000 viewers at a tenth of the bitrates | The same 3.1 s and skip, and 15,956 stalls. Over 400 further violations of P5 were not traced; 60 regionals shared 8 cores that were 77% busy. The edge machines' CPU use rose from 21 to 23%, so the [saturation of one machine](cost-of-fixes.md) did not recur |

In the first two rows the viewers' own CPU time grows with the audience and takes it from the edges, so an edge's capacity falls as it fills. The runs do not separate that from a fault of admission.

**Failed runs.** The hang of the writer was also tried with 1.2 million viewers. The signal went to the wrong process. Connections between load generators also broke, and about 40,000 viewers never joined. That run gave no result, and was not repeated.
