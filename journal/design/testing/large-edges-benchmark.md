# A scale benchmark that can judge large edges

> Separate cores, one source address per viewer, and a lag probe that invalidates a run. The generators cost about as much as their edges, and were late in every run on noisy machines.

## Problem

With 9,000 to 14,000 phones on each edge, `bench/scale` measured itself as much as the product:

- The generators used as much CPU time as the edges, on the same cores. An edge's capacity therefore fell as it filled, and a stall could be either side's.
- A machine with 16,384 ephemeral ports ran out of them, so `connect` slowed and then failed.
- After a collapse, 19 of 74 hosts wrote no result. A generator waited for every viewer, a viewer waited for room in a handoff queue of 2,048, and nothing bounded either wait.
- Ports were unique in the cluster, three per node, so 10,000 nodes reached into the ephemeral range.

## Decisions

| Change | Why this way |
|---|---|
| Edges and generators get disjoint cores, and stolen CPU time hits only the nodes' | Viewers' devices do not slow down with the edge. `SCHED_BATCH`, which kept the two from preempting each other, is gone |
| Each viewer binds its own address in 127.64.0.0/10, with `IP_BIND_ADDRESS_NO_PORT` | A plain `bind` picks a port at once, and `connect` on an unbound socket skips every such port. 16,384 viewers would then have kept the edge from dialling its parent |
| The lag probe passes through a pipe | A sleeping goroutine is run next when its timer fires, ahead of thousands of readable sockets, so it would show no queue |
| A lag of one segment or part invalidates the run | Below that, a generator adds delay, which the report shows, but has not yet skipped a round of its load |
| The excess viewers of the phase `demand` are their own kind | Their refusals are correct, and must not hide those of the planned audience |
| A generator reports after 30 s without the viewers that still run, and a host ends everything after 50 s | Those viewers count as infinitely late, as before |

## The generator's cost

2,400 phones, a quarter on parts, on two edges of cf66230 that shared one Xeon core, with the generators on another. Cores at the peak, three alternating runs:

| | Generators | Edges | Ratio |
|---|---|---|---|
| Before | 0.27, 0.28, 0.32 | 0.29, 0.29, 0.31 | 0.93, 0.98, 1.03 |
| Timer slack of 1 ms, as a node has | 0.26, 0.24, 0.27 | 0.30, 0.27, 0.31 | 0.86, 0.88, 0.86 |

The Go runtime's monitor thread had been 6 to 9% of the profile. What remains is flat: system calls 42%, the cipher 5%, collection 7%, HPACK 5%.
During the joins the generators use 1.1 times the edges' CPU time, because a client's handshake generates an ML-KEM key, decapsulates and verifies a signature.
A client does the same reads, writes and cipher work as its server, so an edge that nears its own limit will overtake it. `--edge-core-share` then has to fall.

## Questions for many machines

1. Do source addresses, pinning and the lag probe work on separate machines, and does cf66230 still stall once its generators have their own cores? A tenth of the size answers that.
2. Does the capacity model carry 540,000 phones on 60 edges without a stall, where does it break, and does it recover? One machine holds about a tenth of that audience.
3. Does the control traffic stay within its targets with 10,000 real edges, also through a crash and a takeover? One machine runs 974 nodes, or emulates the edges. At 2% of the bitrates, 70 machines of 8 cores hold them.

## Answers

1. They work. On six edges in three zones, cf66230 kept refusing 11% of 54,000 phones, and stalled 53,042 times in its faults, so the benchmark had not been the only cause.
   The generators of parts were late, and now have priority over the others.
2. [It does not yet](../capacity/phones-on-sixty-edges.md).
3. [Mostly](../tree/ten-thousand-edges.md).

**No run on those machines was valid.** Other tenants take over 60% of single machines in single seconds, from the generators too, and one late second invalidates a run.
The threshold is also too generous for a lasting lag: a segment takes two requests in turn, so viewers fall behind from a lag of half a segment on.
On the EPYC machines the generators used 0.96 to 1.13 times their edges' CPU time at the peak.
