# Reaching 1.2 million viewers

> Remove each bottleneck on the way to 974 nodes. 1.2 million viewers over plain HTTP, with a p99 of 541 ms.

The steps were 15 nodes on loopback, 107 nodes and 128,000 viewers on 20 machines, 974 nodes with few viewers, and then
the full load. Each bottleneck below was met in one of them. [Later runs](scale-unconfigured.md) used TLS.

## Idle nodes

974 idle nodes needed 17 cores. See [the cost of an idle node](../tree/idle-cost.md).

## Pacing on loopback doubled the edges' cost

The rehearsal missed both delay targets: delivery p99 868 ms and upload to edge p99 400 ms. An edge used 0.40 cores for
1,333 viewers, where the benchmark said 0.15. One machine's share was then repeated alone, with 8 edges and 10,667 viewers on
8 cores, one 15 s run per variant:

| Variant | Cores per edge | Delivery p99 |
|---|---|---|
| As rehearsed | 0.41 | 786 ms |
| `GOMAXPROCS=2` | 0.33 | 623 ms |
| CUBIC | 0.22 | 475 ms |
| CUBIC, `GOMAXPROCS=1` | 0.16 | 426 ms |
| Listener starts with Reno, distant viewers switch to BBR | 0.22 | 508 ms |
| The same, `GOMAXPROCS=2` | 0.17 | 500 ms |
| The same, `GOMAXPROCS=1` | 0.14 | 385 ms |

The edge already switched nearby viewers from BBR to Reno. My guess was that load inflated the handshake's round trip, so
that the rule did not fire. It did fire, but a socket that has ever used BBR keeps its pacing timer. The rule was inverted.

## Eight edges each believed that they had eight cores

That made 64 event loops on 8 cores, each with small batches. Dividing the machine's cores among its nodes saved another
third (the last three rows). An edge now also starts a further loop only as its connections grow.

## Failover fed on CPU starvation

At the density of 974 nodes on 32 cores, late heartbeats caused failovers, whose handshakes made more heartbeats late.
See [when to leave a parent](../tree/failover.md#what-was-wrong).

The backoff raises the load at which this begins, but does not create CPU time. Of three runs with all 974 nodes on one machine, each
overlapping other work, the one with 24 cores had 15 failovers when one regional went silent, the one with 32 cores 55 to 68% busy had none, and
the one in which the other work saturated the machine (87 to 97% busy) had 10,285 failovers and did not recover within its 100 s.
[Failover under overload](../tree/overload.md) removed that feedback at a quarter of the size. The run with 974 nodes was not repeated.

## The burst between machines

In the rehearsal, upload to edge had a p99 of 250 ms with no viewers at all, so the links and not the viewers had used up
that target. A regional sends 171 Mbit at once through a tunnel that runs on its own cores. The full run therefore gave each
origin, shield and regional a 4-core machine instead of 2 cores, and the publisher one of its own. Together with
[batched records and BBR restarts](../tree/hop-delay.md), the p99 without viewers fell to 160 to 216 ms with twice the fan-out at the origins.
These changes were not measured apart at full size. Cut-through, which I expected to matter most, gained nothing at p99.

## Backups had to be local

The test network carries about 1.5 Gbit/s between machines, and a failed edge's viewers need 4.8. Backup edges were first taken
from the edges of the same regional, which are on other machines. They now come from the nearest zone, and the run makes each
machine a zone. This is also right for real networks, where a backup in another site would move the traffic across a backbone.

## Not a bottleneck

- **Summaries.** An origin receives about 370 kB/s of them, and `segrelay status` answered in 0.17 s with 974 live nodes.
- **Admission.** With no limit configured and 20,000 joins a second, nobody was refused.
- **Coalescing.** The edges fetched 1,299,652 bodies for 1,299,652 stored segments in the first full run.

## The first full run

It used commit `233e4da` with cut-through on, and met every target for delay, stalls and fetches: delivery p99 492 ms at the
peak, upload to edge p99 208 ms, and a worst delay of 1.08 s for parent faults and 1.57 s for a hung edge. One edge failed over in
the idle phase, because its connection was silent for 500 ms. No other edge of that regional did, which suggests a packet lost twice.
The machine was cut off 7 s later than planned, and the report marks the real time.

## The second full run

Admission had been reworked and cut-through turned off since, so the run was repeated on commit `ce33904` with default settings. It
met every target. Its p99 at the peak was higher, 541 against 492 ms, and its maximum 1.77 against 0.97 s, on a few edges. The machines
were different ones, so the two runs do not show whether the changes or the hosts caused that.
