# Thirty-four long runs, with every violation traced

> Keep every failed history with its steal time, and trace each violation. 5 of 30 runs violated a rule; three faults of the product, two of them only on real machines.

## Problem

The [previous runs](promise-full-load.md#long-runs) had lost their histories, so several causes were guesses. These runs kept the history and the logs of each failure, and sampled steal time twice a second.
Their author, a model, wrote no product code. It also [reviewed the changed tests](promise-test-review.md).

## Long runs on `c476367`

Each run had 200 viewers at the full bitrates and its own 6-core virtual machine (AMD EPYC), and started no episode after 510 s.
Of the 30 new seeds, **12 passed, 13 missed only targets, and 5 violated a rule.** Four earlier seeds ran again: one passed, one missed a target, and two violated a rule.
None of the 34 violated P1, P2, P4, P5 or P7. The worst delay of a blocking viewer in a fault that P5 covers was 5.20 s, on a starved machine.

The earlier findings of those four did not recur: the takeovers of 13007 and 13014, the replay of 13011, and `returns-to-zone` in 12000.

Steal time is a share of all six cores' time, idle time included. Its median over the new seeds was 5.5%. "Without outages" omits the stalls that began during an outage or while every encoder of the stream had failed.

| Seed | Ingest | Episodes | Steal time | Stalls, seconds | Seconds without outages | Result |
|---|---|---|---|---|---|---|
| 12000 | pull | 26 | 30% | 1737, 5499 | 638 | **Violated** `published-or-reported`; missed `healthy-delay`, `no-spurious-failover`, `parent-fault-delay` |
| 13007 | push with parts | 30 | 5% | 1928, 5285 | 437 | Passed |
| 13011 | SRT | 22 | 42% | 4487, 4036 | 3024 | **Violated** `aligned-dates`, `frame-order`, `hint-is-listed`, `nothing-dropped`, `true-duration`, `true-part`, `true-silence`, `no-stall`, `watching-not-refused`; missed `edge-crash-delay`, `edge-hang-delay`, `healthy-delay`, `no-spurious-failover`, `parent-fault-delay`, `returns-to-zone`, `takeover-delay` |
| 13014 | push with parts | 24 | 3% | 1458, 3079 | 946 | Missed `edge-hang-delay` |
| 14000 | push | 19 | 23% | 1851, 3761 | 827 | Missed `edge-crash-delay`, `healthy-delay`, `parent-fault-delay`, `refusal-has-cause`, `returns-to-zone` |
| 14001 | push with parts | 30 | 3% | 2973, 3922 | 630 | Passed |
| 14002 | pull | 28 | 32% | 1753, 2931 | 616 | **Violated** `no-stall`; missed `edge-crash-delay`, `healthy-delay`, `no-spurious-failover`, `parent-fault-delay` |
| 14003 | pull with parts | 30 | 10% | 2588, 3514 | 636 | **Violated** `published-or-reported`; missed `no-spurious-failover` |
| 14004 | RTMP | 27 | 7% | 3129, 5491 | 1236 | Missed `healthy-delay`, `no-spurious-failover` |
| 14005 | SRT | 26 | 6% | 1645, 2139 | 744 | Missed `takeover-time` |
| 14006 | fMP4 | 28 | 3% | 1472, 2264 | 233 | Missed `no-spurious-failover` |
| 14007 | push | 22 | 12% | 755, 3380 | 298 | Passed |
| 14008 | push with parts | 28 | 7% | 1553, 5083 | 606 | Missed `no-spurious-failover` |
| 14009 | pull | 30 | 9% | 1714, 9765 | 282 | Missed `healthy-delay` |
| 14010 | pull with parts | 23 | 5% | 1367, 3470 | 368 | **Violated** `aligned-dates` |
| 14011 | RTMP | 19 | 1% | 966, 1228 | 388 | Passed |
| 14012 | SRT | 30 | 8% | 2552, 2801 | 628 | Passed |
| 14013 | fMP4 | 27 | 2% | 2266, 7108 | 294 | Missed `edge-crash-delay` |
| 14014 | push | 30 | 7% | 2730, 9596 | 1017 | **Violated** `aligned-dates`; missed `no-spurious-failover` |
| 14015 | push with parts | 23 | 4% | 1013, 1139 | 258 | Passed |
| 14016 | pull | 30 | 3% | 1930, 3988 | 420 | Missed `takeover-delay` |
| 14017 | pull with parts | 28 | 1% | 1096, 1708 | 266 | Passed |
| 14018 | RTMP | 23 | 5% | 1791, 2702 | 352 | Missed `no-spurious-failover`, `parent-fault-delay` |
| 14019 | SRT | 30 | 5% | 1214, 4089 | 481 | Missed `edge-crash-delay` |
| 14020 | fMP4 | 30 | 2% | 2430, 6808 | 152 | Passed |
| 14021 | push | 20 | 2% | 866, 1089 | 310 | Passed |
| 14022 | push with parts | 25 | 5% | 720, 1231 | 283 | Passed |
| 14023 | pull | 17 | 28% | 1622, 2690 | 813 | **Violated** `nothing-dropped`, `no-stall`; missed `edge-hang-delay`, `healthy-delay`, `no-spurious-failover`, `parent-fault-delay` |
| 14024 | pull with parts | 26 | 3% | 2159, 4495 | 576 | Passed |
| 14025 | RTMP | 30 | 7% | 2413, 4865 | 658 | Passed |
| 14026 | SRT | 23 | 6% | 1091, 3534 | 202 | Missed `parent-fault-delay` |
| 14027 | fMP4 | 25 | 4% | 638, 994 | 445 | Passed |
| 14028 | push | 27 | 7% | 1083, 1463 | 672 | Missed `no-spurious-failover`, `parent-fault-delay` |
| 14029 | push with parts | 22 | 15% | 721, 692 | 383 | Missed `healthy-delay`, `returns-to-zone` |

### Violated rules

The steal time is that of the 4 s around the first violation of each burst.

| Seed | Rule | Steal time | Trace | Cause |
|---|---|---|---|---|
| 14010, 14014 | P3 `aligned-dates` | 0 to 1% | The only publisher of a stream without dates restarted on a slow disk. It accepted connections 5 to 6 s before it served them, and then read six rounds of playlists at once. It aligns such renditions by their arrival, so the audio's dates were 0.66 s early and 1.25 s late. In 14014 that lasted for 70 s | **Product** |
| 12000 | `published-or-reported` | 56% | All six lost subtitle segments were reported. The checker gave the last one's report to the first upload | Checker. It now matches in the order of the numbers, and this history then keeps the rule. A report still accounts for one upload |
| 14003 | `published-or-reported` | 3% | A segment's last part was offered for pulling 18 ms before the end of a split fenced the writer. The preceding parts had needed 25 to 51 ms to reach an origin. Its first two parts were published | Probably the checker, which counts an offer as accepted and does not record the pull. The rule is unchanged |
| 14002, 14023, 13011 | P6 `no-stall` | 44 to 61% | Under overload the machine had under 13% of idle time. In 14002 one delivery took 2.55 s instead of 2.5 | Starved machine |
| 14023 | P3 `nothing-dropped` | 59% | Both of the checker's encoders needed 2.3 to 2.4 s to store one segment in the checker's own server, and the checker paused six times. The standby replaced the late writer 3 s after that | Starved machine |
| 13011 | P3, seven rules | 38 to 57% | While `strace` slowed both publishers, the writer fell 3 s behind and was replaced. All four SRT connections then lost packets, which both publishers reported. The rules on frames, durations and dates do not model that loss | Starved machine |
| 13011 | P6 `watching-not-refused` | 56% | The checker paused for 0.9 s. Directly afterwards, one edge took its silent parents for isolation, and answered five held preload hints with 503 | Starved machine |

### Missed targets on machines that were not starved

| Target | Seeds | Observation |
|---|---|---|
| `no-spurious-failover` | 14006, 14008, 14014, 14018, 14028 | Each followed a fault two or more tiers up within 2.1 s, [as before](promise-full-load.md#findings) |
| `parent-fault-delay` | 14018, 14026, 14028 | Each burst began with 1.01 to 1.18 s, against 1 s |
| `edge-crash-delay` | 14013, 14019 | Polling viewers needed about 2.6 s, against 2.5. A regional had been cut off in the second before the crash |
| `edge-hang-delay` | 13014 | One delivery took 3.08 s |
| `takeover-delay`, `takeover-time` | 14016, 14005 | An origin failed beside a degraded encoder. One delivery took 4.15 s, and one standby became the writer after 6.7 s |
| `healthy-delay` | 14009 | Audio and subtitles were late 1 and 4 s after the end of an encoder's fault |
| `returns-to-zone` | 14029 | Five requests, the first 17 s after its session had left its zone |

## On real machines

Fifteen virtual machines carried pushed parts to 200 TLS viewers, whose machine had 8 cores. Traffic between them passes through tunnels, and their speeds vary.

In seed 14100, three clocks were skewed by +90 s and three by −300 s. One node in every tier lost power, was paused, and was cut off in each direction and in both. One publisher lost power and the other was cut off.
A zone was cut off under overload, all publishers, origins and shields lost power, the network was split, and one edge was limited to 60 Mbit/s. Seed 14101 repeated only the edges' partitions, to read their gauges.

| Commit | Seed | Duration | Stalls, seconds | Result |
|---|---|---|---|---|
| `c476367` | 14100 | 300 s | 546, 1286 | P1 to P7 held, with a worst delay of 3.05 s for a blocking viewer. 47 deliveries missed a target, **15 joins were refused by an edge with room,** 27 left their zone, and sessions returned late. Steal time was 0 to 14% |
| `f221c9e` | 14101 | 130 s | 74, 57 | **Violated P4 and P6** with one 429. 39 deliveries missed `healthy-delay` |

Both findings are faults of the product. The check on one machine cannot cut an edge off from its viewers.

**A partition is measured as the link's capacity.** Three of four edges that were cut off for 8 s then reported 27, 15 and under 1 Mbit/s. A healthy one measured 1,300.
The estimate rises only with the traffic, and had reached 220 to 620 Mbit/s after 60 to 90 s. In seed 14100, two edges that had been cut off refused joins while they sent 20 to 100 Mbit/s, one of them 125 s later.

**A watching viewer got 429 for a listed audio segment.** It had failed over to such an edge, and fetched two video segments of 1.59 MB together before its video was redirected.
The byte rate follows the session's reserved rendition. The figures fit only if that was the audio: at its 64 KiB/s, those bytes are 24 s, and the burst is 14 s.

## After the fixes, on `8df08ee`

`3fedbbf` aligns the dates, and `bc3f96b` corrects the byte rate and raises the link's estimate sooner. The 30 seeds and the endurance hour did not run again. Six seeds that had violated a rule did, and 14023 twice more, to test starvation as its cause.

| Seed | Steal time | Stalls, seconds | Result |
|---|---|---|---|
| 13011 | 4% | 1695, 1955 | Passed |
| 14002 | 10% | 1500, 2888 | Passed |
| 14003 | 14% | 3311, 4553 | Passed |
| 14010 | 9% | 1771, 3844 | **Violated** `hint-is-listed`, `nothing-dropped`; missed `healthy-delay`, `parent-fault-delay` |
| 14014 | 3% | 2473, 8487 | Missed `no-spurious-failover` |
| 14023 | 11% | 1177, 2626 | **Violated** `six-seconds`, `no-stall`; missed `edge-hang-delay`, `healthy-delay`, `no-spurious-failover`, `parent-fault-delay` |
| 14023 | 6% | 777, 2005 | Missed `no-spurious-failover`, `parent-fault-delay` |
| 14023 | 4% | 771, 1520 | Passed |

Seeds 14010 and 14014 repeated the restart on a slow disk, and kept `aligned-dates`. Both new violations came in the first 15 s, while the machine had at most 10% of idle time:

- In 14010, steal time was 56%. The checker's encoder began a part 1.5 s late, and the standby took over.
- In 14023, it was 36% when the overload began. **Six deliveries broke P5,** with 6.12 to 6.49 s. For the worst, the encoder needed 1.8 s to store the segment, an origin served it after 2.4 s, and the edges after 3.6 s. The viewer's edge then hung. In the two runs with less steal time, the worst delay of a blocking viewer was 2.09 s.

On real machines, seed 14100 ran again with the same faults, at 0 to 22% steal time. **P1 to P7 held,** with a worst delay of 3.68 s for a blocking viewer, on the narrow edge. There were 593 stalls of 1,443 s, of which 136 s began outside outages, against 148 s before.
Eleven deliveries missed a target, one join left its zone, and a session returned late. **Two joins were still refused by an edge with room.** That edge reported 27 Mbit/s 9 s after its partition had ended, 180 after 19 s and 646 after 49 s.
The 429 had occurred once in two runs, so its absence here shows little. A unit test covers it.

## Seeds 27001 to 27014

These runs started no episode after 60 s. They had four cores of a shared machine, or two where noted. "Shared" means that builds, tests or other clusters ran on the same cores.
A result names every rule and target that failed.

| Commit | Seed | Cores | Result | Cause |
|---|---|---|---|---|
| `ea79850` | 27001, 27004 | 4 | Passed | |
| `2ab3227` | 27001 | 4 | **Violated** `watching-not-refused`, `no-incident`; missed `refusal-has-cause`, `join-stays-in-zone` | [N192](../../bugs/players/n192-redirected-viewer-is-refused.md), [N195](../../bugs/storage/n195-oversized-segment-ends-reservation.md), [N198](../../bugs/capacity/n198-wait-timed-as-download.md) |
| `2ab3227`, and that with N192's fix | 27004, twice | 4 | Missed `refusal-has-cause`, `join-stays-in-zone` | N198 |
| The same with N192's fix | 27001 | 4, shared | **Violated** `six-seconds`, `watching-not-refused`, `no-incident`; missed those two targets, `healthy-delay`, `takeover-delay`, `no-spurious-failover` | N198. The rest began when other clusters started; the checker was then not scheduled for 21 s in all |
| `659e60e` | 27004, 27005, 27007 | 4, shared | Passed | |
| | 27001, 27003 | 4, shared | **Violated** `no-stall`; missed `healthy-delay`, `no-spurious-failover`, and in 27001 `edge-crash-delay`, `parent-fault-delay` | Surge |
| | 27002 | 4, shared | Missed `healthy-delay` | Start |
| | 27006 | 4, shared | Missed `no-spurious-failover` | One failover under overload, not traced |
| | 27008 | 4 | **Violated** `viewer-sequence`; missed `no-spurious-failover`, `parent-fault-delay` | [The skip in a split](../../bugs/testing/lead-numbers-jump-during-a-split.md). A regional failed over 30 ms after its shield had left a slow origin, with delays of up to 1.06 s. One edge needed 4 s to catch up after the split |
| `5c08823` | 27002, 27003 | 4 | Passed | |
| | 27001 | 4 | **Violated** `no-stall` (2.08 s); missed `healthy-delay`, `no-spurious-failover` | Surge |
| | 27006 | 4, then 2 | **Violated** `stays-fetchable`, `survives-loss`; missed `healthy-delay`, `takeover-delay`, `no-spurious-failover` | Three relays that restarted empty took over 10 s to catch up, while the checker was not scheduled six times. Probably starvation |
| | 27004 | 2 | **Violated** `no-stall`, `watching-not-refused`; missed the four delay targets of faults and health, and `no-spurious-failover` | Late from the third second on: too few cores |
| `2c0aabd` | 27001 | 4 | Missed `healthy-delay` | Start |
| | 27006 | 4 | **Violated** `no-stall` once (2.47 s); missed `healthy-delay`, `no-spurious-failover` | Surge |

The following runs had two cores, 60 viewers and 30% of the bitrates. The last three rows started no episode after 17 s.

| Commit | Seed | Result | Cause |
|---|---|---|---|
| `5e691f9` | 27004, 27006, 27012, 27013, 27014 | Passed | |
| | 27001 | Missed `parent-fault-delay` | Up to 1.13 s during the drains of an origin and of an edge. Not traced further |
| | 27009 | Missed `healthy-delay`, `edge-crash-delay` | Start. An edge restarted below a cut-off regional and held a reload, which cost a polling viewer 2.69 s instead of 2.5 |
| | 27010, 27011 | **Violated** `no-stall`; missed `healthy-delay`, `no-spurious-failover`, and in 27010 `parent-fault-delay` | Delays of just over 2 s under overload, probably the surge |
| `ea79850` | 27011, twice, shared | **Violated** `no-stall` and missed three targets; missed `healthy-delay` | Not traced |
| `5e691f9` | 27011, shared with seven clusters | **Violated** P1 to P7, including `one-body-per-number` | See below |
| | 27011, shared | Missed `healthy-delay` | Not traced |

**Start.** In the first 5 s all viewers connect at once. The two traced viewers needed 0.1 to 0.35 s for each of their first requests, and in one run the checker's own encoder was late.

**Surge.** The delays begin within 2 s of the start of an overload, when the crowd's TLS handshakes share the cores with all nodes and the checker. For seed 27001 the worst delay of that overload was 0.69 s on `ea79850`,
0.44 s on `2ab3227`, and 2.08 and 1.10 s on later commits, while the rest of the machine was busier. Too few cores is the probable cause, but no run on an idle machine has ruled out a regression.

No run after the three fixes missed `refusal-has-cause`, `join-stays-in-zone` or `returns-to-zone`, or refused a playing variant. The miss of `returns-to-zone` from earlier runs of these seeds did not recur, and was not traced.

**Two bodies under one MSN.** In the most starved run, one origin granted a takeover from a late writer without skipping MSNs, and the other logged no such grant. No fault had been injected into either.
The publishers' segments shared MSNs until a new grant 21 s later. That happened once, and was not traced.

## Open

- A partition still lowers the link's estimate.
- A restarted publisher reports old MSNs as "lost unless an earlier process uploaded them" when it becomes the writer, even minutes later. That happened in 18 of the 21 runs on `c476367` whose logs were kept.
- On a starved machine, the checker's encoder can [overlap two runs](../players/starved-writer.md).

## Seed 27008 at full length

All 30 episodes ran once at 6277f03, on ten cores of a shared machine. Only the first two results have been traced.

| Rule or target | Count | Examples |
|---|---|---|
| **Violated** `published-or-reported` | 3 | Segments that a writer accepted within a second before it was fenced, once as a split network healed, were neither listed nor named in `problems`. It named others of that moment. [The rule was wrong](../../bugs/testing/lead-unreported-segments-at-a-fence.md) for pulled segments |
| **Violated** `no-replay` | 1 | A takeover's first audio began 1.1 s before the start of the writer's last. That is [N281](../../bugs/storage/n281-takeover-repeats-leading-audio.md) |
| Missed `edge-crash-delay` | 2 | 2.59 s for a polling viewer's subtitles, against 2.5 s |
| Missed `no-spurious-failover` | 7 | |

Seed 27008's `published-or-reported` was [probably an error of the rule](../../bugs/testing/lead-unreported-segments-at-a-fence.md).

## Seeds 28001 to 28006 at full length

They ran on seven or eight cores of a shared machine: the first five at f8bbbb0, and the last at 5573b1c.

| Seed | Result | Trace |
|---|---|---|
| 28001 | **Violated** `nothing-dropped` and `hint-is-listed` | One needless takeover, [N287](../../bugs/storage/n287-slow-origin-replaces-healthy-writer.md) |
| 28002, 28003 | Passed | |
| 28004 | Missed `no-spurious-failover` once | Below a slow origin, a regional left its shield 0.2 s before that shield failed over |
| 28005 | Missed `parent-fault-delay` | Up to 1.21 s instead of 1 s, while an edge drained in a rolling restart. Not traced further |
| 28006 | **Violated** `six-seconds`, with about 7 s in one takeover, and missed four targets | All examples follow the start of a build on the same cores, after which the checker itself was not scheduled for up to 0.35 s. Probably starvation |
| 28006 again, at 318627e on 11 cores of its own | Missed `join-stays-in-zone` and `refusal-has-cause` | Four joins within 3 s of a restart of the publisher, an origin and a shield. Not traced further. The takeover above passed |
