# Routing by zone, without held slots

> Loads stay in their zone, one summary leaves it, and no slot is held. No refusal at 200,000 joins a second until 99.9% full (simulated). Its rules for late edges are **superseded** by arrival-rates. Its transport of reports is **superseded** by merged-reports.

This supersedes [routing-loads](routing-loads.md), the held slots of [routing-joins](routing-joins.md), and the cut-off rule of [routing-lag](routing-lag.md).

## Problem

At `c15e4e7` every edge learned every edge's load through digests of at most 160 records. Among 10,000 simulated edges, one that had
restarted knew 2,816 after a minute. Six mechanisms served the last free slots: holds, search calls with two budgets, an estimate of each
zone's demand, late redirects, and admission checks. They caused three wrong answers.

| Input | Result at `c15e4e7` | Cause |
|---|---|---|
| One edge gets 20,000 `/join` requests a second, and 400 slots are free | 70 of 200 joins refused | Requests counted as demand |
| A client edits `segrelay-via` to four entries | It takes another's held slot | A final `Via` was the key to a hold |
| The network is full and both origins fail | Nobody is admitted again | Silence and missing media were taken for a partition |

The zones `zone-246` and `zone-428` also shared an ID. Edge IDs had the same fault, with a probability of 1.2% among 10,000 edges.

## What crosses the tree

Records still travel up in their released format, so a new edge works below an old parent. Downwards, a child subscribes to the zones
that are below it and gets all their records in one message. For every other zone it gets a summary.

| Summary | Verdict |
|---|---|
| Room, health and a few entry edges | Not built. At 200,000 joins a second, eight entry edges of the busiest zone would get 16,000 handshakes a second each. Steering also needs to know whether one particular edge is down. |
| A bitmap of the edges | Not built. It grows with the zone, and two versions of the cluster file disagree about its positions. |
| A Bloom filter | Not built. It is large when nothing is wrong, and hides most of the open edges of an almost full zone. |
| The most common status, and at most 128 exceptions | **Chosen.** It has 25 bytes while a zone is uniform, and at most 665. Every node knows the other edges' URLs from the cluster file. |

Any node that has a zone's records computes its summary, so no node is special. The version is the sum of the records' versions, which rises
with every report on whichever node. A restarted parent never learns the version of a dead edge and would lose for good, so a summary that
has been stale for 1 s yields to a lower one that advances.

The origins still receive every edge's record, because every zone is below them. An edge's traffic grows with its own zone: 162 kB/s at
1,000 edges per zone. While loads change, a zone of 90 costs 16 kB/s, against up to 26 kB/s before. Steady loads are sent once a second.

## The last slots

The simulation runs the real tables and routers. The first table has 60 or 900 edges in ten zones, 400 free slots and 200 joins, summed over seeds.

| After a full edge | Refused of 4,000 (60 edges) | Refused of 1,200 (900 edges) |
|---|---|---|
| Wait for reports; always the nearest zone | 38 | 26 |
| The same with a random extra wait | 30 | 13 |
| Wait; the last redirect goes to any zone, drawn by room | 0 | 2 |
| Wait; the last two do | 0 | 0 |

Waiting only from the second full edge on, as the first version did, refused 4 of 200 at 900 edges: the second redirect used the same old figures and
almost never succeeded. The fourth row looked best, but on real processes it sent 12 of 40 viewers to another continent, because a redirect within a zone is
not always a full edge. The third row was kept. Real processes showed two more faults:

- An edge that the join has visited is eligible again. Excluding it refused 2 of 20 joins on six real edges while it had room.
- The wait is 625 ms. At 500 ms it ended in the same millisecond as the update that it waited for.

The second table has 10,000 edges in 20 zones, 60% full, and 200,000 joins a second until 99.9% of the capacity is taken: 4.7 million joins.

| Exceptions | When they do not fit | Concentration | Refused | Most joins a second at an edge |
|---|---|---|---|---|
| 128 | Keep the common status (`495cd72`) | 8 | 2 | 832 |
| 128 | List the edges with the most room (`4bd678a`) | 8 | 0 and 0 | 2,222 and 2,117 |
| 256 | The same | 8 | 53 | 1,465 |
| 256 | The same | 4 | 43 | 827 |
| 256 | The same, and the last redirect prefers its own zone | 4 | 7 | 827 |
| 192 | The same | 4 | 7 and 6 | 906 and 1,253 |
| 128 | List the edges with the most room. **Chosen** | 4 | 0, 0 and 0 | 1,418, 1,399 and 1,393 |

We expected a more exact summary to refuse less. It refuses more, because a status does not say how much room an edge has, and the short list
names exactly the edges that have most. Concentration is the multiple of an even share that an edge with room may get.

The price of having no holds is the exact fit. `c15e4e7` filled the last slot without a refusal. Now 805 of 13 million slots stay free when exactly
as many joins come as fit, and 805 joins get 503. With 5% more joins every slot is taken. Of 200 joins for 400 single slots on 900 edges, three seeds refused 0, 0 and 1.

## Answering without a redirect

An edge first compared its present viewers with the others' reported ones. In a burst every edge then looked fuller than its neighbours, and
6,800 of 57,000 joins took a second redirect. For joins from other zones it now compares equally old figures: 4,100. Under a shared host name
it always redirects, and must count those redirects to itself. Without that, one entry edge took a whole burst.

## A partition, or no origins

From inside a zone the two look the same: no media and no reports. A timeout had been tried before, and refuses joins while it runs. The edges now check three
edges of other zones directly, which fails only in a partition. The cut-off test admitted no waiting client, and every viewer was back within 6.8 s.

Our first regression test, on real processes, passed on the old code. In a small tree a stalled node watches another zone's regional, which carries the reports.

## Rolling upgrade

Two zones of `c15e4e7` with 80 viewers were upgraded node by node, edges first. After every step each edge routed joins to both zones. No viewer stalled or was refused while the edges and
regionals restarted. The only shield and origin were then restarted without viewers.

## When every edge is late

Ten edges that all lose 70% of their link must step viewers down. With the first version, the first edge to notice moved sessions on reports from before
the slowdown. Their targets were late too, and their own edge had no room to take them back.

| Rule for a late edge | Moved of 504 | Stalls | Stall time |
|---|---|---|---|
| Move to any edge that reports room | 96 and 103 | 297 and 281 | 4,149 and 3,913 s |
| Wait for reports as new as its own, and move if the others have room for half of its viewers | 73 | 68 | 38 s |
| Wait; use the reserve only as the zone's only late edge, and otherwise only join room. **Chosen** | 2, 45 and 56 | 7, 19 and 17 | 1.0, 7.8 and 3.4 s |

The first two rows had viewers with 2 s timeouts and an earlier admission, so the third row's gain is not this rule's alone. The second rule was dropped because it
does not scale: 900 slow edges always have room for half of one edge's viewers between them.

## Old against new

Both columns include admission, which was rebuilt at the same time. The tests are in `test/routing/slow_edge_test.go`, and ran on virtual machines with 8 cores. One of ten edges
slows down for 20 s during a surge. The cells are stalls, with their total seconds. `c15e4e7` ran once.

| Case | `c15e4e7` | Now, three runs | Refused joins, old; new |
|---|---|---|---|
| Link less 50%, steadily | 0 | 0, 0, 0 | 0; 0 |
| Link less 50%, in bursts | 0 | 0, 0, 0 | 0; 0 |
| Link less 75%, steadily | 9 (5.0 s) | 0, 0, 0 | 0; 0 |
| Link less 75%, in bursts | 7 (2.5 s) | 2 (0.8 s), 0, 1 (0.7 s) | 0; 0 |
| CPU less 50%, steadily | 0 | 0, 0, 0 | 0; 0 |
| CPU less 50%, in bursts | 4 (1.2 s) | 0, 0, 0 | 0; 0 |
| CPU less 75%, steadily | 275 (248 s) | 336 (868 s), 0, 122 (57 s) | 3; 72, 0, 30 |
| CPU less 75%, in bursts | 254 (133 s) | 63 (14 s), 2 (0.01 s), 12 (1.8 s) | 4; 0 |
| Those eight together | 390 s | 883 s, 0.01 s, 59 s | |
| All links less 70% | 566 (2,061 s) | 7 (1.0 s), 19 (7.8 s), 17 (3.4 s) | |
| All CPUs less 60% | 2,500 (23,313 s) | 976 (1,165 s), 233 (156 s), 3,856 (8,901 s) | |

When all links slowed down, the old model moved 207 of 504 viewers, some three times, and gave 163 a 503. The new one moved 2 to 56, once each, and refused none. When all CPUs slowed down, the old one
moved 23% and refused 201. The new one moved 8 to 10%, in one run some twice, and refused 16, 0 and 77.

The CPU cases vary widely. The test adds viewers until the slow edge's process uses 42% of its share, which gave 634 to 1,586 viewers in all. Its first version used the core's busy time and gave 232 to 2,092.
The slow edge holds a quarter of the first audience, and the other nine share one core. In the worst run they filled up with its 223 viewers, so that network was more than 60% full.
The first stalls of the runs that we traced came about 3 s after the fault, also for viewers who were never moved. **A loss of 75% of the CPU is a miss,** and its worst run is worse than the old model's only run.

On two machines that differ twofold, the slow one's p99 delay was 1.10, 1.06 and 1.17 times the fast one's. `c15e4e7` passes that test too, at 0.95: with two edges the reserve keeps both under half of their capacity.

## Size

The counts cover `internal/routing`, `delivery/route_*.go`, `delivery/edge_call.go` and `node/load_exchange.go`, without tests.

| | `c15e4e7` | Now |
|---|---|---|
| Named numeric constants | 37 | 22 |
| Lines | 2,275 | 2,109 |

The aim was half of each, and the lines miss it by far. Summaries, subscriptions, distinct IDs and snapshots took most of the lines that the
six mechanisms freed. Backups, forwards, returns, steering and the locator keep their behaviour, and with it their size.

[slow-edge](slow-edge.md) continues this entry, for lost CPU and for the viewers of parts on a lagging edge.
