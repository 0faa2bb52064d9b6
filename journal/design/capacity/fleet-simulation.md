# A simulation of the whole fleet

> The real policy runs on virtual time with measured costs. It reproduced the evacuation at `697b319f`, and the collapse only in part. It is optimistic about noisy machines.

**Problem.** With 540,000 phones on 60 edges, viewers stalled 44,030 times, and with 840,000 the run never recovered. Each part of the policy looked right alone, and had a passing simulation of its own.
None of those closed the loop from an edge's CPU through its report to the other edges' handshakes.

## What is real

`test/fleet` runs `session.Table`, `admission.Controller`, `routing.Router`, the load tables of all four tiers with their real messages, and the transport's `scheduler`. The rest is a model.

| Model | Detail |
|---|---|
| CPU | One queue with the speed of all cores. A handshake costs 520 µs, a request 36 µs and a byte 1.14 ns, which fits 125 µs for a phone's second and 600 µs for the reference load. Steal is constant, or differs among the machines and the seconds |
| Players | Blocking reloads of segments or parts, a buffer, 10 s timeouts, a backup edge, `Retry-After`, and a new join when both edges have failed. Some forget redirects |
| Handler | 200 lines that call the policy in the order of `delivery`. The real handler would make calls between edges |
| Missing | Links, event loops that lose their core one at a time, content steering, hung edges, the media's path through the tree |

One session stands for a cohort of viewers, with their summed demand, so the controller measures real costs. Ten million viewers are 250,000 sessions, and 110 s of them take under 3 minutes and 3 GB on four cores.
A step of 12.5 ms is shorter than any round trip, so edges run in parallel and a seed gives one result.

**A mistake:** the first version gave each cohort one viewer's demand and slowed the CPU instead. Constants that count viewers then meant ten times as many. The old rule that rebalanced 12 viewers in a snapshot
moved 120, and hid the evacuation.

## The old policy

Run `SEGRELAY_LONG=1 go test -tags fleet -v ./test/fleet` at `697b319f`. The measured runs shared each machine with a load generator that used as much CPU as its edge.

| Case | Measured | Simulated | The present policy, simulated |
|---|---|---|---|
| An edge at 37% loses half of its machine | 11,337 viewers became 9 in 2 s | 11,420 became 1,644 in 1 s | Not repeated |
| A half-full edge loses 60% of its CPU | All 7,000 left | 81% left, where 36% was the excess | 35% leave |
| 540,000 phones, 15,000 joins a second | 20,241 stalls in the joins; startup p99 6.6 s | 120 stalls; 10.8 s | No stall; 3.5 s |
| 840,000 phones, 20,000 joins a second | 2.3 million stalls and no recovery; startup p99 62 s | 73,480 stalls, which continued after 200 s; 51 s | 2,760 stalls; 6% are refused |

Three things followed.

- **The evacuation had another cause than we believed.** We blamed the rule that moved every viewer who lacked two segments. But the excess subtracted only a moved viewer's bytes, and expected its requests to continue.
  Requests are 58% of a phone's cost, so no number of moves reached the target.
- **Without the generator, the edge at 37% does not evacuate.** It is then at 74%. With it, the machine was at 148%.
- **840,000 phones were 102% of those machines.** Without generators and with four cores each, the old policy served them all, with a startup p99 of 3.1 s. The simulation lacks the exhausted ports, and has a thirtieth of the measured stalls.

## Ten million

1,000 four-core edges, 4 s segments, and 100,000 joins a second, half of them for one zone: `-edges 1000 -viewers 10000000 -join-rate 100000 -segment-duration 4s -cohort 50 -round-trip 25ms -viewer-cost 90 -noise 0.15 -hold 5s -faults bursts,correlated,zone`.
Nobody stalled or was refused, at 26% of the capacity. The startup p99 was 1.7 s.

| Phase | Join | Peak | Bursts | 30% crash | Zone lost |
|---|---|---|---|---|---|
| p99 delay | 1.69 s | 1.77 s | 1.87 s | 2.23 s | 1.94 s |
| Moves | 33,550 | 3,400 | 25,700 | 328,650 | 256,200 |

In the crash, 841,400 viewers lost both edges. They continued in time only because the model's page joins again after 1 s.

## Against a real run

Ten four-core edges served 90,000 phones, a quarter of them on parts, at `a2065507`. The hypervisor took 11% of the CPU on average, and 30 to 50% of some machines for minutes.
The simulation ran afterwards, so this is a comparison and no prediction.

| p99 delay of segments | Join | Peak | One slow machine | Bursts | Zone lost | Startup p99 | Stalls |
|---|---|---|---|---|---|---|---|
| Measured | 672 ms | 721 ms | 1,344 ms | 1,442 ms | 1,573 ms | 1,245 ms | 1,749 |
| Simulated, with 10% of steal that is independent in each second | 750 ms | 582 ms | 1,101 ms | 903 ms | 787 ms | 454 ms | 0 |
| Simulated, with steal fitted to that run; mean of four seeds | 659 ms | 788 ms | 1,065 ms | 1,137 ms | 929 ms | 493 ms | 0 |

The first model of steal was wrong twice. A machine's steal lasts for minutes. And it occurs only while the machine wants to run, so 11% of stolen beside 36% of busy time is a loss of 22%.
The last row is `-edges 10 -viewers 90000 -join-rate 2500 -part-share 0.25 -viewer-cost 145 -noise 0.22 -cohort 25 -faults slow,bursts,zone`, with a policy that had been improved since the run.

No run refused anybody. **Even the fitted model is within 20% only before the faults.** It lacks the tree's delay, the generators' lag, and loops that lose their core one at a time. Its results for large fleets are a lower bound.

## The search

`TestFleetRecoversFromRandomFaults` draws fleets of 2 to 20 edges, equal or not, with 30 to 90% of their capacity offered, and two to four faults: slow machines, crashes, drains, resets, surges and stale reports.
With the present policy, 185 of 200 seeds are back to normal 10 s after their faults. Of the others, 12 have only late segments or a late edge, and 3 still have stalls.

| Found | Outcome |
|---|---|
| Above the fleet's arrival rate, a join under a shared name won its first handshake, lost the second, and came back. Seven of eight connections were closed, and hardly anybody was admitted | Fixed: the entry edge answers 503 with `Retry-After` |
| In a full network, each return into a reserve causes another | Reduced from 10,880 to 8,980 moves among 63,740 viewers: the sessions that have left no longer count as a deficit. It ends when all are home |
| A quarter of 100 edges drained at once, and 4,960 phones stalled | Fixed: a drain spreads its moves |
| Required moves that no zone could pay for all went to the nearest one | Fixed |
| A full network keeps some viewers segments behind | Open: [N421](../../bugs/capacity/n421-slow-recovery-of-a-full-network.md) |
| When 30% of the edges crash, 9% of all viewers lose both of their edges | Open. They continue when one restarts, or when their page joins again |
| After the reset of all connections at 34% of the capacity, up to 3% of an edge's phones stall for 0.1 s | Open. Their handshakes take 1.4 s of its CPU |

Real processes then found what the simulation had not: edges that had just stepped their viewers down took each other's excess. The simulation has no links, and its edges probably notice a common slowdown more evenly than real ones.
