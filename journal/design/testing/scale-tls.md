# The whole network over TLS, with routed joins and parts

> Hand viewers between load generators, and set limits by each machine's speed. 120,000 viewers over TLS, with a p99 of 410 ms instead of 541.

**Problem.** The [first full runs](scale.md) used plain HTTP, fixed edges for their viewers, and a small edge as the victim. The next one needed
TLS, HTTP/2, `/join`, parts and a lost zone, on at most 2,048 cores for edges and load generators together. All figures are from AMD EPYC virtual
machines with other tenants, whose network carries about 1.5 Gbit/s each. Each is from one run.

## Method

| Question | Options | Choice |
|---|---|---|
| A viewer is sent to another machine | Play across the network; fetch only playlists across it; move the viewer before it connects | Move it. A machine's viewers need 20 Gbit/s, and the second option doubles the edge's handshakes |
| What moves | Position, buffer, times on the encoder's clock, both listed edges and the pending URL | Playlists and connections stay, as for a player. The transfer counts in every delay |
| Connections for that | Between all 1,800 generators; between hosts, with pipes to the generators | Between hosts: 460 sockets each |
| The busiest node | From the plan; from each host's own view; from one `segrelay status` | One measurement that every host reads, since joins are random and two views could name two victims |
| Who is displaced | Whoever joined at a victim; whoever had a failed request in the last 10 s | The second. A failed request on any other edge misses a target, so it excuses nothing |
| A viewer vanishes between generators | | The plan's count less the sessions that ended is infinitely late in every phase |

`TestPlantedFaultMissesItsTarget` plants 24 faults in a clean result and requires exactly the matching targets to fail.

## The cost of a viewer

The generator now decrypts TLS 1.3 in the socket's buffer with OpenSSL, and compares DATA frames there. `crypto/tls` and the framer had
copied each byte three times. Four 8-core machines then ran 4 edges and 5,333 viewers each, a quarter on parts:

| Variant | Edge, cores | Generators, cores per edge | Segments p99, ms | Parts p99, ms |
|---|---|---|---|---|
| First version, on other machines | 0.61 | 0.57 | 573 | 188 |
| Headers encoded and decoded once, and a cheaper request path in the edge | 0.51 | 0.49 | 500 | 152 |
| **A:** the same with one thread per generator, first and last of the series | 0.56, 0.56 | 0.46, 0.47 | 557, 557 | 156, 156 |
| A, each edge and its generators pinned to two cores | 0.57 | 0.48 | 655 | 160 |
| A, read buffer of 272 instead of 128 KiB | 0.58 | 0.48 | 770 | 156 |
| A, one thread per edge | 0.47 | 0.46 | 516 | 127 |
| A, `SCHED_BATCH` | 0.53 | 0.43 | 475 | 139 |
| A, transparent huge pages always | 0.51 | 0.42 | 541 | 143 |

The run uses the second row with `SCHED_BATCH` and huge pages. One thread per edge is cheapest, but halves the capacity that admission may count.
I expected the cipher to dominate. It is 12 to 14% on each side, and system calls 41%. The quarter on parts, with ten requests a second each, is about 40% of the generator.

A machine's viewers all want their segment at once, so the p99 is the tree's 50 ms plus the slowest machines' burst. At a tenth of the size, equal
loads kept the 22 machines 39 to 59% busy, and their bursts ended after 327 to 557 ms. `openssl speed` on all cores ranked them only roughly. The limits are therefore
set from a short run at full load, with `--calibration`. Without any `max_viewers`, the popular zone would fill to 81% of its CPU, and its burst would last that share of a second.

A 3-core machine with one regional was no faster than an 8-core machine with three, because parts divide the burst between tiers by five.

## Failures

| Run | Symptom | Cause | Change |
|---|---|---|---|
| 16 edges | 3,000 of 21,333 viewers refused at 54% busy. I blamed the CPU estimate | Zones of two edges reserve half of each | None; the plan was wrong |
| 6 edges | Stalls at the standby's takeover counted as broken promises | The viewer recognized an outage by late uploads, and a standby's are on time | A change of encoder ends an outage too |
| A tenth | 320 of 29,333 joins for parts got whole segments | A loop's busy time includes its wait for a core, which equalled its running time | Admission gives parts to every join that a configured limit has room for |
| A tenth | 1,319 stalls of up to 190 ms among viewers of parts, when parents failed | They started three parts (0.6 s) back, as the segrelay player does. A stall is defined for `PART-HOLD-BACK`, 1.25 s | The run obeys the playlist. The stalls of a closer player remain |
| A tenth | Upload to edge p99 of 114 ms for parts | It was measured at each edge's first viewer, behind the burst | Nodes keep a histogram for parts |
| 974 nodes on 27 machines | 6,210 of 108,000 joins refused with room in nine zones | The popular zone's two machines had no CPU left. Its last edges with room drew up to 3,763 joins for a limit of 126, and refused them after their last redirect | [Routing](../capacity/routing-joins.md) bounds that search, and then takes any zone |
| 974 nodes on 256 machines of one core | 91 such refusals of 144,000, but handoffs of up to 87 s and thousands of stalls | A join costs about 10 ms of CPU on both sides together, five times my estimate. Two edges whose viewers never finished a handshake kept reporting room, and drew 24,000 joins | The next test gave the popular zone its real machines |

That test had all 974 nodes at a fiftieth of the bitrate, and sent the popular zone's 90 edges on 23 machines their full 8,000 joins a second. None of 160,000 was refused, and no viewer
of that zone stalled. The other 810 edges, 45 to a machine, had 136 stalls of up to 348 ms when the overflow reached them. Joins for the zone's last room
waited up to 5.3 s, which put the startup p99 at 2.1 s. Joins now [avoid an edge that admits nobody](../capacity/routing-joins.md#edges-that-cannot-use-their-room), which was not tested at this size.

## What calibration gained

A tenth of the size, on the same 23 edge machines, one run after the other:

| Limits | Machines busy | Segments p99 at the peak, ms | Parts p99, ms |
|---|---|---|---|
| Equal per machine | 36 to 65% | 541 | 156 |
| From the first run's traffic per busy CPU | 38 to 51% | 410 | 148 |

Over the whole second run, faults included, the p99 was 770 ms for segments and 228 ms for parts. The takeover alone makes over 1% of so short a run late.
The report names the build `5d0c4db`, which was `4facc23` with a draft of this page.

## Plan for the full size

It has not run, because admission [is still changing](../capacity/restart-after-pause.md) and the run costs about 400 core-hours. The same commands met all 49 targets three times on one machine, with 29 nodes and 4,000 viewers.

| Step | Detail |
|---|---|
| Hosts | 256, with 1,952 cores: 2 origin hosts of 8 cores, 4 shield and 20 regional hosts of 4, and 230 edge hosts of 8 |
| Settings | The packaged kernel settings, transparent huge pages `always`, and 20,000 file descriptors |
| Calibration, 109 s | `scale plan --idle 5s --hold 10s --faults none` |
| Final, 213 s | `scale plan --idle 5s --hold 30s --fault-duration 10s --recovery 16s --calibration DIR` |
