# The promise check at full load

> Run the check at full load, on many machines at once. Nine faults fixed, two of them visible only on real machines; lists every run and each review of a changed test.

## Problem

The [compound faults](promise-compound-faults.md) had run only at a quarter of the bitrates, on two shared cores, and never on real machines. Two findings were open.
The checker's author, a model, wrote the fixes marked \* and `4fcf5fa`, so the check is not independent of those.

## Coverage

Each statement of the [guarantees](../../../docs/guarantees.md) was compared with the [rules](../../../test/promise/README.md#promises-and-rules). P1 to P7 each have a validator. These statements had no rule:

| Statement | Now |
|---|---|
| A redirect keeps the playlist from moving back | `redirect-keeps-playlist` |
| `Retry-After` is jittered | `retry-jitter`. Its first version failed 9 of 12 records on `retry-backlog`, whose values come from a schedule and are not checked |
| A node holds a request for a segment that only another edge has listed | Covered in part: `file-found` forbids the 404, and no rule measures the 3 s |
| Overload without a configured limit, real players, full disks, address takeover | Not covered. They have [their own tests](../../../CONTRIBUTING.md#tests-of-each-promise) |

## Findings

| Seed | Rule | Cause | State |
|---|---|---|---|
| 11000 | P6 `refusal-form` | `/join` now answers by itself, but a join was recognized by `master.m3u8`, so its 503 lacked `Retry-After` | Fixed in `bdefff3`\* |
| 11004 | `cdn-served` | An edge whose link had recovered stayed isolated for 1.4 s, waiting for an unready parent | Fixed in `2363167`\* |
| 11012 | `independent-backup` | In a cut-off zone, only that zone's edges looked healthy | Fixed in `f197d2b` |
| 11015, 11016 | Targets | A shield failed back to an origin whose pauses of 1.2 to 1.4 s had stayed below its timeout for silence | Fixed in `c89be20`\* |
| 11100 | P3 `no-replay` | The standby read the writer's times on its own clock, which differed by 300 s, and repeated 2.3 s | Fixed in `e72c2d7` |
| 11100, 11101 | P5 `six-seconds` | An edge needed 6.5 s to notice that a shaper outside its machine had halved its link | `d3f3608` and `74053f9` reduce that to 2 s. The target of 3 s is still missed |
| 12019 | P3 `append-only` | An origin's old disk ended just below what its peer retained. For 0.3 s it listed subtitles that were two minutes old | Fixed in `3701778`\* |
| 12015, 12022 | P3 `no-replay` | An origin resumed, fenced the writer, and then copied its last segments. Those did not count as deliveries, so the standby started 1 to 2 s early | Fixed in `e0db046`\* |
| 12015 | `published-or-reported` | The loss was reported, but with neither its file nor its MSN | Fixed in `856bb16`\* |
| 12000 | Target `returns-to-zone` | Sessions stayed outside their zone for over 40 s. The one that was traced had been forwarded by two draining edges in turn | Open |
| 11100 | Target `edge-hang-delay` | One connection to a healthy backup did not open within 2 s, while 132 joins there took at most 0.2 s. It made that viewer 5.3 s late | Unexplained, and the second time on real machines. Twelve records on loopback have no such case |

**Seed 10121 was starvation.** With 200 viewers at the full bitrates on six cores of its own, it violated no promise.

**A failover without a fault has a fault two or more tiers up.** In 8 of the first 9 cases, the parent's own parent was slow, and the part or segment had been due for 410 to 640 ms.
The parent needed that long to detect a link near the stream's rate, or to fetch from a fallback 40 to 120 ms away. The ninth case was a pause of the machine.
A longer wait in the child would meet this target, but delays in these faults already reach 1.0 to 1.1 s, and viewers of parts stall. The target therefore stays missed, and the rule is unchanged.

**Wrong guess:** that a paused origin had mismeasured the publishers' clocks in seeds 12015 and 12022. Its estimate ignores delayed reports.

## Changes to the checker

| Change | Direction |
|---|---|
| The link between two slow nodes has the lower of their rates. It had the higher | Stricter |
| A takeover may no longer repeat a keyframe, and may compress pictures into 3 ms instead of 6 | Stricter |
| A lagging edge's 503 for a preload hint counts as a redirect, if another edge delivers within 0.5 s and without an error | Looser: the product now moves viewers of parts that way. Five planted faults fail it |
| `bytes-on-the-wire` allows a restarted node the parts of the interrupted segment. In seed 12017, both shields first fetched those 552 kB 2.5 s after their restart | A corrected model. Twice those bytes fail it |

The checker's viewers of parts do not switch down after a slow download, although P5 assumes that on a narrow link. They were left so, because `7cc6b98` had kept the same viewers within 3.35 s.

## Long runs

Each run had 200 viewers at the full bitrates and its own 6-core virtual machine, and started no episode after 510 s.

### Fifteen runs on `83c6f05`

| Result | Seeds |
|---|---|
| Passed | 11002, 11005, 11010 |
| Missed only `no-spurious-failover` | 11003, 11006, 11013 |
| Missed a target of delay | 10121, 11001, 11007, 11008, 11009, 11011. The last three also missed `no-spurious-failover`. Steal time was 18 to 27% in 11001, 11009 and 11011 |
| Violated a rule | 11000, 11004, 11012 |

Five shorter runs of takeovers followed on later commits, with 40 viewers on shared cores. 11019 and 11022 passed, and 11015 and 11023 missed `no-spurious-failover`.
11016 missed three targets, and showed the 503 for a hint.

### Thirty runs on `b11209d`

22 passed, 4 missed only targets, and 4 violated a rule. None violated P1, P2, P4, P5 or P6. The worst delay of a blocking viewer in a fault that P5 covers was 3.24 s.
"Without outages" omits the stalls that began during an outage or while every encoder of the stream had failed.

| Seed | Ingest | Episodes | Steal time | Stalls, seconds | Seconds without outages | Result |
|---|---|---|---|---|---|---|
| 12000 | pull | 26 | 6% | 1655, 3119 | 559 | Missed `returns-to-zone` |
| 12001 | pull with parts | 17 | 4% | 1042, 983 | 206 | Passed |
| 12002 | RTMP | 18 | 4% | 757, 948 | 162 | Passed |
| 12003 | SRT | 14 | 2% | 198, 234 | 80 | Passed |
| 12004 | fMP4 | 20 | 6% | 150, 251 | 240 | Passed |
| 12005 | push | 24 | 21% | 1251, 2015 | 612 | Missed `healthy-delay`, `no-spurious-failover` |
| 12006 | push with parts | 30 | 3% | 1983, 6317 | 422 | Passed |
| 12007 | pull | 28 | 4% | 1663, 4723 | 68 | Passed |
| 12008 | pull with parts | 25 | 4% | 1377, 4233 | 710 | Passed |
| 12009 | RTMP | 25 | 4% | 1199, 3014 | 544 | Passed |
| 12010 | SRT | 30 | 10% | 3199, 9006 | 395 | Passed |
| 12011 | fMP4 | 20 | 5% | 1806, 1513 | 497 | Passed |
| 12012 | push | 23 | 2% | 1151, 2402 | 279 | Passed |
| 12013 | push with parts | 30 | 4% | 2510, 6555 | 367 | Passed |
| 12014 | pull | 18 | 3% | 686, 1124 | 112 | Passed |
| 12015 | pull with parts | 25 | 13% | 3015, 6067 | 701 | **Violated** `no-replay`, `published-or-reported` |
| 12016 | RTMP | 24 | 1% | 1951, 3897 | 417 | Passed |
| 12017 | SRT | 30 | 4% | 2574, 4469 | 638 | **Violated** `bytes-on-the-wire` |
| 12018 | fMP4 | 19 | 5% | 1139, 1043 | 338 | Passed |
| 12019 | push | 30 | 16% | 1874, 3478 | 861 | **Violated** `append-only` |
| 12020 | push with parts | 27 | 3% | 2423, 4618 | 341 | Passed |
| 12021 | pull | 29 | 5% | 2007, 3545 | 529 | Passed |
| 12022 | pull with parts | 26 | 8% | 1412, 3206 | 265 | **Violated** `no-replay` |
| 12023 | RTMP | 30 | 13% | 1786, 4618 | 912 | Missed `no-spurious-failover` |
| 12024 | SRT | 25 | 2% | 1135, 2641 | 241 | Passed |
| 12025 | fMP4 | 20 | 4% | 2413, 2782 | 611 | Passed |
| 12026 | push | 14 | 6% | 359, 237 | 175 | Passed |
| 12027 | push with parts | 29 | 5% | 1889, 2317 | 1049 | Passed |
| 12028 | pull | 25 | 5% | 1277, 3140 | 365 | Passed |
| 12029 | pull with parts | 30 | 5% | 1903, 5170 | 453 | Missed `parent-fault-delay` |

### Thirty runs on `3eb6d1a`, after those fixes

The machines had far more steal time: a median of 21%, against 5% before. Of the new seeds, **9 passed, 13 missed only targets, 7 violated a rule,** and one has no result. None violated P1, P4 or P7.
The four failed seeds ran again too. The violations of 12015, 12019 and 12022 did not recur, nor did `bytes-on-the-wire` in 12017.
The histories were not kept, so these causes come from the logs and from the steal time in the 4 s around each first violation. Nothing below is fixed.

| Seeds | Observation | Cause |
|---|---|---|
| 13011 | After an SRT encoder had lost its variants, the takeover repeated about 1.3 s of the remaining one | The standby starts one segment earlier for the viewers of the stopped variants, and its usual overlap adds to that |
| 13007, 13014 | A takeover, and so a discontinuity, without a fault of an encoder or publisher | The writer was judged late at 20% steal time with slow disks and a cut-off origin, and at 42% under overload. A part that is 0.2 s late suffices |
| 13013, 13027, 13029 | Deliveries under overload took over 2 s | Probably starvation: 47 to 55% steal time, and pauses of the checker in the first two |
| 13028, 12017 | Most rules on time, P5 included. The worst delay in 12017 was 9.09 s | Probably starvation: 73 to 81% and 49 to 57% steal time, and about 20 pauses of the checker each. The one `published-or-reported` and the 18 refused requests of 12017 were not traced |

| Seed | Ingest | Episodes | Steal time | Stalls, seconds | Seconds without outages | Result |
|---|---|---|---|---|---|---|
| 12015 | pull with parts | 25 | 17% | 3018, 7286 | 688 | Missed `healthy-delay` |
| 12017 | SRT | 30 | 50% | 6334, 10033 | 4682 | **Violated** `hint-is-listed`, `nothing-dropped`, `six-seconds`, `no-stall`, `watching-not-refused`, `published-or-reported`; Missed `edge-crash-delay`, `edge-hang-delay`, `healthy-delay`, `join-stays-in-zone`, `no-spurious-failover`, `parent-fault-delay`, `refusal-has-cause`, `returns-to-zone`, `takeover-delay` |
| 12019 | push | 30 | 21% | 1728, 3376 | 1028 | Missed `healthy-delay` |
| 12022 | pull with parts | 27 | 24% | 1491, 2828 | 308 | Passed |
| 13000 | push with parts | 28 | 23% | 1791, 1325 | 359 | Passed |
| 13001 | pull | 20 | 23% | 862, 1340 | 503 | Missed `parent-fault-delay`, `returns-to-zone` |
| 13002 | pull with parts | 30 | 12% | 2549, 2338 | 922 | Passed |
| 13003 | RTMP | 23 | 37% | 1201, 3107 | 366 | Missed `healthy-delay`, `no-spurious-failover`, `parent-fault-delay` |
| 13004 | SRT | 30 | 17% | 2911, 4975 | 991 | Missed `edge-crash-delay`, `healthy-delay` |
| 13005 | fMP4 | 20 | 20% | 2031, 2555 | 608 | Missed `parent-fault-delay` |
| 13006 | push | 30 | 27% | 2479, 5184 | 1007 | Missed `no-spurious-failover`, `parent-fault-delay` |
| 13007 | push with parts | 30 | 15% | 1738, 3882 | 376 | **Violated** `hint-is-listed`, `nothing-dropped` |
| 13008 | pull | 25 | 9% | 1078, 3825 | 310 | Missed `no-spurious-failover`, `returns-to-zone` |
| 13009 | pull with parts | 17 | 21% | 858, 564 | 244 | Missed `parent-fault-delay` |
| 13010 | RTMP | 19 | 7% | 1368, 2568 | 400 | Passed |
| 13011 | SRT | 23 | 21% | 1934, 1973 | 860 | **Violated** `no-replay`; Missed `healthy-delay`, `no-spurious-failover` |
| 13012 | fMP4 | 27 | 21% | 1925, 2838 | 451 | Passed |
| 13013 | push | 25 | 49% | 1502, 4657 | 383 | **Violated** `no-stall`; Missed `healthy-delay`, `no-spurious-failover`, `parent-fault-delay` |
| 13014 | push with parts | 24 | 18% | 1258, 2732 | 960 | **Violated** `hint-is-listed`, `nothing-dropped` |
| 13015 | pull | 20 | 31% | 1526, 1614 | 256 | Missed `healthy-delay` |
| 13016 | pull with parts | 19 | 25% | 451, 1020 | 17 | Missed `no-spurious-failover` |
| 13017 | RTMP | 24 | 17% | 2149, 3772 | 529 | Passed |
| 13018 | SRT | 26 | 18% | 2358, 4303 | 495 | Missed `parent-fault-delay` |
| 13019 | fMP4 | 30 | 10% | 3114, 9111 | 1152 | Missed `no-spurious-failover` |
| 13020 | push | 22 | 20% | 1319, 2040 | 443 | Passed |
| 13021 | push with parts | 30 | 9% | 2959, 3474 | 634 | Passed |
| 13022 | pull | 23 | 43% | | | No result: the command that ran it timed out after 600 s |
| 13023 | pull with parts | 20 | 29% | 1443, 806 | 410 | Missed `no-spurious-failover` |
| 13024 | RTMP | 30 | 1% | 3689, 4032 | 1077 | Passed |
| 13025 | SRT | 24 | 10% | 1508, 2168 | 705 | Passed |
| 13026 | fMP4 | 30 | 34% | 3022, 7669 | 835 | Missed `no-spurious-failover`, `parent-fault-delay` |
| 13027 | push | 28 | 24% | 1096, 1133 | 302 | **Violated** `no-stall`; Missed `edge-crash-delay`, `no-spurious-failover`, `parent-fault-delay` |
| 13028 | push with parts | 27 | 18% | 2677, 4194 | 1915 | **Violated** `becomes-saved`, `nothing-dropped`, `six-seconds`, `no-stall`; Missed `edge-hang-delay`, `healthy-delay`, `no-spurious-failover`, `parent-fault-delay` |
| 13029 | pull | 22 | 26% | 1027, 5475 | 119 | **Violated** `no-stall`; Missed `healthy-delay`, `no-spurious-failover`, `parent-fault-delay` |

## On real machines

Fifteen virtual machines carried pushed parts to 200 TLS viewers for 260 s, with clocks skewed by +90 s and −300 s. One node in every tier lost power, was paused, or was cut off in one or both directions.
One publisher lost power and the other was cut off. A zone was cut off under overload, all publishers, origins and shields lost power, the network was split, and one edge was limited to 60 Mbit/s.

| Commit | Seed | Faults | Stalls, seconds | Result |
|---|---|---|---|---|
| `4a18272` | 11100 | All | 651, 1038 | **Violated** `no-replay`, and P5 with 6.80 s on the narrow edge |
| `0987b5b` | 11101 | Five narrow edges, the publishers and the zone | 582, 502 | **Violated** P5 on every narrow edge, with 6.04 to 9.32 s |
| `3598964` | 11101 | Three narrow edges, in 106 s | 140, 148 | P1 to P7 held, with 2.73, 3.40 and 5.14 s |
| `b11209d` | 12100 | All | 580, 1052 | P1 to P7 held. The worst delay was 3.27 s. Eight deliveries and five joins missed a target |

## Changes to other tests

| Commit | Change | Verdict |
|---|---|---|
| `a4b3f03` | Paired acknowledgements are counted on a transfer without loss | Stricter: every pair instead of half. The benchmark's manual now states the exception during a loss |
| `c49f0ab`, `f7aaf33` | An upload that gets 507 has no entry in the budget race | Accepted: it was never accepted, and every segment's body is now checked |
| `22f85fb`, `d3f3608` | A surge behind a proxy may stall viewers for 35 s, instead of never. The limit was 15 s until the test first ran | **Looser, and objected to.** It replaces a failing test of P6. The guarantees state the fault |
| `4d5ef7c` | A simulated proxy may be overfilled once for 30 s, instead of twice for 20 s | Accepted, after `d3f3608` restored its 8 minutes |
| `7735e65` | The other edges in the cases of a slow CPU are filled to 60%, where they had reached 80% | **Looser,** but it is the documented load. Figures from before it are not comparable |
| `0d4d786` | All edges slow down at once, instead of within 0.9 s | Accepted |
| `329f218` | Three slow edges move their sessions at once among 12 edges, instead of 8 | **Looser.** It follows the product's new threshold |
| `9272f80`, `40f76a7`, `ce0439d`, `f197d2b`, `32f0ca4`, `70b1114` | Unit tests of forwarding, backups and returns | They follow the product, with exact expectations |
| `bff2364`, `3598964`, `e14b656`, `3d60c34` | The start of JavaScript players | They follow the product. The test of Shaka Player's start asserts the cause of a freeze, and no longer 14 s of playback |
| `5108da7`, `6532798`, `801870e` | Takeovers and delta updates | Stricter: new viewers for each fault, and an exact count of skipped segments. The deleted test covered a deleted mechanism |
| `d1c6cd1`, `b4569a6` | The scale benchmark's targets; a failure counts for the edge that received the request | Stricter, and accepted |
