# 540,000 phones on 60 edges: where the time goes

> The capacity model refuses nobody and halves the startup p99, but it does not end the stalls: 13,000 to 21,000 a run, against 16,000 to 24,000 for cf66230. Every run was invalid by its generators' lag.

The question was whether the [budget model](budget-model.md) carries this audience without a stall, with a startup p99 of 2 s. It does not.

**Method.** [`bench/scale`](../../../bench/README.md#many-hosts) with `--shields 4 --regionals 20 --edges 60 --viewers 540000 --join-rate 15000 --popular-share 0.5 --bitrate-scale 0.1 --targets phones
--startup 12s --idle 2s --hold 14s --fault-duration 10s --recovery 13s --faults slow,zone`, on 70 AMD EPYC virtual machines. Each edge had 4 virtual cores, and its generators 4 others. A quarter of the viewers played parts.
The edges' cores lost 8 to 11% of their time to other tenants on average, and up to 77% in single seconds. Commit 1b2e5fc7 and cf66230 alternated.
A later commit delays a slow edge's first moves by up to 0.5 s, and admits more slowly behind a proxy. It has not been run on many machines.

## Old against new

| Three runs each | cf66230 | 1b2e5fc7 |
|---|---|---|
| Refused joins | 210, 888, 454 | 0, 0, 0 |
| Startup p99, s | 7.4, 12.7, 10.4 | 4.1, 7.2, 3.3 |
| Most joins that one edge took in a second | 3,265, 2,930, 2,696 | 1,506, 1,682, 1,597 |
| Stalls in all | 16,373, 15,857, 23,674 | 21,105, 12,915, 16,015 |
| … during the joins | 3,943, 7,827, 12,328 | 5,422, 9,363, 139 |
| … at the peak | 0, 0, 0 | 0, 138, 22 |
| … while three machines lost half of their CPU | 3,793, 5,929, 7,822 | 7,650, 2,430, 5,546 |
| … at the loss of a zone | 8,637, 2,101, 3,524 | 8,033, 984, 10,308 |
| Stall seconds | 7,776, 11,246, 16,738 | 12,125, 4,904, 7,276 |
| Moves and returns in the phase slow | 54,961, 46,867, 47,441 | 31,546, 13,464, 18,245 |
| Peak p99 of segments, ms | 524, 688, 786 | 606, 983, 999 |
| Delays over 6 s (P5) | 128, 5,464, 6,416 | 924, 662, 75 |
| Skips (P3) | 15, 40, 226 | 0, 199, 8 |
| Mean share of the capacity used at the peak | 37, 41, 40% | 38, 45, 44% |

No byte was wrong, and every listed URI was served. The ranges of the stalls overlap, so these runs show no gain there. **The peak's p99 is higher in each pair.** Routing no longer moves viewers off an edge
that loses CPU time but is not late, which is our untested explanation.

## One round at the peak

The second run of 1b2e5fc7, which had the median p99. Times are in ms from the start of the upload.

| Phase | Limit | Half | 90% | 99% | Last | Long tail | The cores' time up to the 90% |
|---|---|---|---|---|---|---|---|
| An origin holds it | | 9 | 24 | 44 | 44 | 20 | 5% computing, 6% kernel, 2% disk, 11% stolen, 77% waiting for the segment |
| A shield holds it | | 15 | 31 | 70 | 70 | 39 | 5%, 9%, 0%, 9%, 78% |
| A regional holds it | | 22 | 42 | 67 | 67 | 25 | 7%, 10%, 0%, 9%, 74% |
| An edge holds it | | 28 | 52 | 83 | 133 | 81 | 20%, 10%, 0%, 8%, 62%. The parts are in progress |
| **A viewer has it** | **about 130** | **213** | **426** | **983** | **2,040** | **1,614** | Edges: 35% computing, 25% kernel, 0% disk, 12% stolen, 28% idle. Generators: 32%, 28%, 0%, 13%, 27% |
| A viewer has a part | | 45 | | 164 | 1,156 | | |
| A join gets its first media | | 39 | | 7,209 | 17,393 | | Edges: 37% busy and 15% stolen over all joins |

**The limit** is an estimate, and was not measured on these machines. A program that does only a phone's reads, writes and encryption needs about 76 µs for each segment on a Zen 5 core. 6,750 viewers of segments on 4 cores
make 128 ms, and three hops add 3. The p99 is 4.6 to 7.6 times that. An edge used 1.5 cores, or 168 µs for each viewer-second.

**Why the last were last.** Six edges had 75 to 94% of each run's stalls. They were of three kinds:

- Edges on machines that lost 18 to 58% of their CPU time over the whole run. Their generators lost as much, so the runs do not separate the two.
- Edges of the popular zone. Half of all joins ask for six edges, and routing sends them what they advertise, about 1,500 a second. A generator's handshake costs more than its edge's, and generators were up to 3 s late during the joins.
- The throttled edges. In a run with ten edges, one noticed its fault after 1.3 s, which is twice the buffer of a viewer of parts.

## Beyond the limit

One run of 1b2e5fc7 offered 840,000 phones at 20,000 a second, and then 300,000 more for 25 s. At this size cf66230 had collapsed for good, with generators on the edges' cores. We did not repeat that run.

- About 823,700 played, at 65% of the measured capacity. The other joins were refused, and none of the 300,000 was admitted.
- **It stalled 174,141 times,** also at the peak without an injected fault. The edges' cores were 64% busy and 9% stolen, and those of the generators 73% in use.
- **Refusals are not free.** The edges used 2.7 cores instead of 2.5 while the excess viewers retried, and 63,000 stalls fell in that phase.
- It recovered. Viewers of segments had no stall in the sampled seconds from 96 s on, before the excess ended at 100 s, and the p99 was 0.8 to 1.2 s from 10 s after it. That misses the target of 0.5 s.

## Smaller runs

Ten edges with 90,000 phones and one edge in each zone, one run of each commit. The zone's share of the joins then spreads at once, so they missed the problem of the popular zone. **We took them for a tenth of the real run, which was wrong.**

| Commit | Refused | Startup p99 | Stalls: joins and peak; slow; bursts; crash; zone |
|---|---|---|---|
| a2065507 | 0 | 1.2 s | 0; 580; 0; 126; 1,043 |
| b7a74726, which serves arriving viewers before long buffers and draws backups by size | 0 | 1.3 s | 0; 0; 0; 728; 146 |

With 60,000 phones on b7a74726, the crash of 30% of the relays, which returned after 1 s, gave a worst delay of 3.4 s and 1,595 stalls, 559 of them at edges that had not failed.
A hang of the writer with one node per tier stalled 757 of 45,000 viewers of segments, and skipped 36 numbers.

## What stands in the way

1. **The burst is bound by the CPU.** Up to the 90%, edges and generators are both over 70% occupied, so a machine that loses half of its time needs the whole second. Cheaper requests and handshakes shorten every phase above.
2. **An edge promises arrivals from a budget that it may lose a second later,** and takes that long to notice. Joins could leave a zone before its edges' arrival rates are used up.
3. **The generators share the fate of their edge's machine.** A valid run needs a cheaper client, or more than half of the cores for it.
