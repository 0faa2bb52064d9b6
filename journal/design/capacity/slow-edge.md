# Leaving an edge that has lost most of its CPU

> Reloads are answered as fast as their segments can be sent. A loss of 75% of the CPU costs 0 to 2 stall seconds instead of 1 to 309. Its rules for moves are **superseded** by arrival-rates and budget-model.

This continues [lateness](lateness.md) and [routing-by-zone](routing-by-zone.md), in which a loss of 75% of the CPU stalled viewers for up to 868 s.

**Problem.** `TestViewersLeaveASlowEdgeDuringASurge` leaves an edge 0.075 of its 0.3 cores. Ingest and garbage collection take about half of that, so its viewers lose up to 90%.
We traced each admission tick, and the requests before each stall. They showed four causes:

1. The edge answered all held reloads in 0.2 s, and then owed 2 to 4 s of segments, which cannot be redirected.
2. It was late after 0.7 s and then waited 0.5 s for reports. Its redirects collided with the ingest of the next segment, and the handshakes with the targets' next burst.
3. It kept too many viewers. Half of those who had moved still asked it for every playlist, and a redirect costs an eighth of a viewer.
4. After a fault it was the emptiest edge, so routing preferred it.

**Decision.** [The manual](../../../docs/routing.md#slow-edges) has the rules.

## The steps

Cells are the stall seconds of single runs with a steady loss, on AMD EPYC virtual machines with 8 cores. The audience follows each machine's speed, so only large differences count.

| Version | Stall seconds |
|---|---|
| Before | 49, 0.2, 3.5, 121 |
| The slow flag, so that the wait for reports overlaps the detection; fewer viewers kept as the backlog ages (`ce0439d`) | 0.5, 84, 241 |
| Held reloads wait until the loop has no bodies, and the shortest buffer is first in a long backlog (`bd7d1d8`) | 12, 3.2, 1.1, 0, 0 |
| Without the ageing; reloads released at a backlog of 0.85 s; moved sessions' requests counted (`9a29ca8`) | 16, 0.05, 86, 5.7, 25 |
| Late after six ticks at under half of the demand; reloads paced, and released when the edge is late (`109318a`). With the corrected test, and more CPU for handshakes | 0 in six runs; 0.2, 2.9, 5.2, 13 |

We then ran three versions in turn on each of five machines. The last one also moves every viewer who lacks two segments.

| Version | Stall seconds | p99.9 delay after 3 s, as a multiple of the healthy one |
|---|---|---|
| Before | 25, 1.4, 309, 220, 8.1 | 1.9, 2.6, 4.4, 5.1, 2.8 |
| `0b5de64` with reloads answered at once | 7.6, 30, 83, 83, 21 | 1.3, 2.2, 4.3, 3.2, 1.9 |
| `0b5de64` | 0, 0, 0, 2.2, 0 | 1.4, 1.9, 2.1, 1.3, 1.3 |

Deferred reloads are most of the gain. We did not measure the other steps by themselves.

The final version (`0ac833b`, and `be1c7ed` for two runs) ran on an Intel Xeon virtual machine with 6 cores. A steady loss stalled nobody in three runs, at 1.0, 1.1 and 1.5 times the healthy p99.9 delay.
Bursts cost 0.8, 0 and 0 stall seconds, at 1.9, 1.6 and 1.2 times.

## What deferral costs a healthy edge

900 household viewers on one core of an Intel Xeon virtual machine, in alternating runs. Cells are p99 delays in ms.

| Rule | With it | Without deferral |
|---|---|---|
| Reloads wait for bodies from the start of a burst (`0b5de64`) | 520, 651, 602 | 492, 549, 485 |
| Only after its first 70 ms, by which a healthy loop has answered them all (`be1c7ed`). **Chosen** | 471, 561, 573 | 487, 541, 569 |

The price is that a fault which begins just after those 70 ms finds the whole burst promised. Only the order of service helps then.

## Options that lost

| Option | Verdict |
|---|---|
| Keep fewer viewers the longer the backlog lasts (`ce0439d`, removed in `97613af`) | It acts after the stalls, and left a simulated edge at 38% of its capacity |
| Release reloads whenever the loop is idle | A segment costs 30 reloads, so one idle round trip promised over half of the burst |
| Pace them by the burst's elapsed time (`5d51cef`) | After a garbage collection of 0.3 s the loop idled, and a healthy edge became late |
| Release them at a fixed age of the backlog | A starved edge's ticks are late too, so 62 reloads were answered just before it knew |
| Reset the responses that cannot finish in time | Not built. It works at any phase of the burst, but breaks P4, ends players without a backup, and Shaka Player needs 1.3 to 2.2 s to fail over |
| The kernel's run-queue delay | Not built. The rate in the backlog gave the first sign after 0.2 to 0.4 s, and covers steal too |

**Wrong guess:** we expected moving earlier to be harmless. When all CPUs lost 60%, the first edge to notice moved up to 187 viewers to edges that had not yet reported,
and their handshakes timed out there. An edge now moves nobody for 1.6 s once a fifth of the network is slow. A third of its zone was the first rule. One slow machine met that, and stepped 274 viewers down in a network that was 40% full.
A third of the network let 67 and 73 of 504 viewers move when all links slowed down.

| All CPUs lose 60%, same machines | Before | `0b5de64` |
|---|---|---|
| Viewers who got 503 | 17, 25, 1 | 0, 0, 0, 0 |
| Moved | 15, 15 and 3%, some twice | 5, 0, 0 and 12%, once each |
| Stall seconds | 3,054, 814, 111 | 266, 7, 84, 710 |

The nine edges then share 0.4 cores, of which they need 0.25 to 0.36 without viewers. Intermediate versions stalled for up to 4,606 s.

## Viewers of parts on a lagging edge

Forwarding them at the lag that their hold-back covers (`9272f80`) ended the repeated stalls of the endurance test. In a rehearsal of the scale benchmark, a regional's pause of 0.5 s then made its 15 edges
forward all their viewers of parts to each other, with 1,545 stalls. Their own failover would have stalled nobody. The lag now counts only 0.5 s after a failover that did not end it (`40f76a7`). Six throttled edges then stalled nobody.

## Changes of tests

The CPU cases sized the audience by the slow edge alone. The other nine, on one core, were then up to 80% full before the fault, and its viewers overloaded them: three of five runs with the new code had 53 to 274 stall seconds, one of them beside a build.
They now stop at 60% too, which is a looser test. Only the second table above compares versions on the same test. The faults of all edges start together, because the first had begun up to 0.9 s before the others.

`TestSurgeFillsTheNearestZonesFirst` failed in most long runs, because a join's last redirect went to any zone. It now does so only if the nearer zones have little room, and six of six runs passed.

## Which viewers move

`TestLostCapacityAffectsOnlyTheNewestViewers` failed its two cases with a second edge, because some new viewers stayed while older ones moved. We suspected rebalancing, and the rule for viewers who lack two segments.
A build that logged each move's reason showed neither: all 56 moves on the link and all 281 on the CPU were of sessions that the edge had selected as its newest.
The edge selects sessions down to 73% of its capacity, and is on time again at 80%. The selected viewers who have not reloaded by then stay: 1 of 73 and 4 of 74 on the link, and 40 of 255 and 9 of 169 on the CPU.

Both attempts below failed, so **the test keeps its exact order and both cases still fail.** The cells are the shares of the kept demand that joined over 1 s after a moved viewer. Nobody stalled in any run.

| Attempt | Link | CPU | Verdict |
|---|---|---|---|
| Allow a fifth in the test | 8% | 26% | Undone in `c6fb1eb`. The limit had no basis, and the next run exceeded it |
| Select only down to 80%, at which lateness ends | 0%, 0% | 87%, 10% | Not committed. It corrects the link, but leaves less slack, and did not run against a loss of 75% |

In the run with 87%, 53 viewers left in the last two ticks, when the backlog was 1.9 s old. They probably lacked two segments, a rule that ignores a session's age on purpose. A correct test must exempt those viewers.
The CPU case also requires 65% of the remaining capacity to stay in use. It was 60, 68 and 73%, and 64 and 90% with the second attempt. The edge expects moved viewers to keep asking it, and this test's viewers do not.

The test's cases for a traffic shaper never applied the shaper and so never ended. They are removed.

## The remaining stalls

These runs used `d6e277a` with a log of each tick, on AMD EPYC virtual machines with 6 cores.

| Case | Stall seconds | Trace |
|---|---|---|
| CPU less 75%, steadily | 0, 0, 0.19 | The edge was late 0.35 s after the segment, and waited 0.43 s for reports. Its 168 redirects took 0.5 s, and for half of that the loop hardly ran. The last viewer then needed 0.59 s to connect and 0.74 s for the segment |
| The same in bursts | 0, 0, 0 | |
| Link less 75%, in bursts | 0, 0.49, 0.26 | One viewer each. Both requested their segment within 20 ms of the fault's start, and that one download took 2.7 and 3.0 s. No redirect can reach such a viewer |
| All CPUs less 60% | 272, 176, 151, 41 | Not traced |

On `c476367`, with 6 cores of an Intel Xeon virtual machine, the CPU's steady loss cost 0, 1.8 and 0 stall seconds, and 0.04 in the run with the profile below. The five logged stalls of the second run were downloads of 3.0 s from the slow edge, promised 0.1 s after the fault began.

**The link's backlog had gaps.** After the loss, most connections wait for retransmissions. In single ticks only 2 or 3 had packets in the interface, and a queue needed 4. That restarted the backlog, so the edge was late after
1.5 to 1.7 s instead of 0.8 s, and had promised the next segment too. A local queue now lasts while a quarter of that number have packets in it.

| Link less 75% in bursts, on the same machine | Stall seconds |
|---|---|
| Before | 0.03, 0.79, 0, 2.07, 0.78 |
| After | 0, 0.11, 0.15, 0.38, 0 |

Only the last two runs before and the first two after alternated. The sockets still hold up to a second of the slow link, which TCP shares without regard to deadlines, because the send rate
never falls below 60% of the old capacity. A lower bound was not tried.

A profile of the healthy edge during the joins had 84% of its samples in the event loop and 14% in Go's scheduler. Ingest had under 1% in Go code, and collection did not show. It has only 152 samples, and may omit interrupts.

## Open

- Single runs still stall a few viewers. Some had stayed on the slow edge. Others moved in time, and then needed 1.2 to 1.3 s for their new connection.
- A link that loses 75% needs 2.2 s for the burst that it has promised, and TCP's timeouts add to that. Giving it to the shortest buffers first (`0ac833b`) left 0.4 stall seconds in five runs, against 2.2 in the five before.
- Routing has grown from 2,109 lines and 22 constants to 2,321 and 24. The aim was half of 2,275 and 37. We found no mechanism that could go without losing a tested behaviour.
