# Doubtful rules of the promise check, and the strictness of other tests

> Replace a wrong rule by a model, not an exemption. Two rules replaced and four gaps closed; five findings, one of them open.

## Problem

Three of [thirty runs](promise-sources.md#thirty-runs-on-7dbee6c) violated a rule and one never finished. Either the product or the rule could be wrong.
Several fault tests had also been changed by the authors of the fixes that they test.

## The four seeds

| Seed | Product | Checker | Rejected, and why |
|---|---|---|---|
| 9000 | Cut a hole at other times than the sibling variant. [Fixed](../ingest/frame-losses.md) | Wrong: it took a filler's duration from its one audio frame. `true-timeline` now sums the listed durations between pictures | Exempting fillers: nothing would check their durations, as nothing had for empty ones. |
| 9006 | Took returning audio for a jump of timestamps, which withdrew a hint. Fixed | Wrong: HLS lets a server withdraw a hint when the segmentation changes, and a node that catches up repeats the hint later. The fault must now be near the first listing of the preceding part | Exempting a node after its fault: a wrong hint during its catch-up would pass. |
| 9021 | Dropped some last frames of a connection without a report. Fixed | The rule was right. Its SRT library discards unsent packets on close, so the encoder now sends them first | Exempting frames within SRT's latency: that would have hidden the product's loss. |
| 9025 | No hang | No hang: the seed draws two rolling restarts, of 117 s each, and twice fails every edge in turn. `SEGRELAY_SECONDS` now bounds a run | |

The histories of 9006 and 9021 were lost and replays did not repeat the violations, so these causes come from the fault schedules and the code.
Seed 9025 was replayed with 6 viewers on a saturated core, which shows only its schedule.

## Gaps in the rules

| Gap | Change |
|---|---|
| An initialization section of RTMP, SRT or fMP4 counted as a missed upload, so `aligned-dates` always allowed 500 ms | 4 ms |
| A report of lost audio frames accounted for lost pictures | A report that counts frames accounts only for its pictures |
| No rule covered the 31 segments after the playlist | `stays-retained` |
| A run passed although nobody got parts or no edge filled | The report counts both, and a long run fails without them |

The first reader for `stays-retained` asked restarted nodes for old segments. They fetched them, rightly, and so violated `bytes-on-the-wire` in three runs.
One gap remains: a probe follows no redirect. After an edge has moved its session, only viewers observe that edge, until it restarts.

## Other tests

| Change | Verdict |
|---|---|
| `TestOverloadOfCPU/HTTPS` joins at 200 a second | Kept, because `HTTPSFlood` retains 1,000. That case ignored every error, and now ignores only a join's timeout. |
| The CPU's capacity is measured after each case | The refused viewers entered during the measurement, so it was not a stall-free audience. It now ramps up from a smaller one. |
| After a loss of CPU, 80% of the remaining capacity replaces two thirds of the demand | Kept: fixed costs made the old limit infeasible. The link's limit is unchanged. |
| Simulated viewers of parts start at `PART-HOLD-BACK` | Kept: a stall is defined for that player. They combine Shaka's prefetch with the segrelay player's timeouts, so they prove nothing about default players. |
| The endurance test ignored all stalls of viewers of parts | Restored for parents' faults and crashes. Their 1.3 to 1.6 s on a throttled or cut-off edge miss the target of 1 s, and are only logged. |
| The endurance test lost its polling viewers | Not restored. The promise check has them. |
| One proxy and one HLS client in `test/durability` and `test/faults` | No limit was raised. Links near the stream's rate went from 2 s to 1 s. |

## Runs

Each had 200 viewers at the full bitrates and its own 6-core machine, and 12 episodes unless a count follows the seed. Commits are those of the product.

| Commit | Passed | Missed only a target | Violated a rule |
|---|---|---|---|
| `b1f289e` | 9000, 9105 | | |
| `13be484` | 9006, 9021, 9103, 9104, 9106 | | |
| `0a3da82` | | | 9111, 9112, 9118, 9120; 9126 only through the checker's reader |
| `5796eda` | 9151, 9156, 9158, 9159, 9163 to 9165, 9168 | 9166 | 9152 to 9155, 9157, 9160, 9161 (8), 9162, 9167, 9169, 9170 |
| `e1093b2` | 9108, 9133 | 9101 | 9110, 9113, 9119 |
| `64d8789` | 9154 | 9162 | |
| `98890d2` | 9112, 9169 to 9171, 9172 (6), 9173 (6), 9174, 9175, 9177, 9178, 9180 (11), 9181 to 9184 | 9176, 9179 | |
| `aeeca5d` | 9112, 9170 | | |

Runs of 9025, 9112, 9125 and 9150 were stopped without a result, to free their machines.

| Seeds | Finding | State |
|---|---|---|
| 16 runs with parts | `published-or-reported`: a new, faster takeover dropped the standby's open segment without a report. Five of the runs were attributed to it by their pattern alone | Fixed in `0938695` |
| 9112 | `standby-takes-over`: a restarted origin vetoed the replacement of a slow encoder | Fixed in `98890d2` |
| 9170 | `aligned-discontinuities`, after a publisher returned with an old disk | Fixed in `98890d2` |
| 9119 | A join lacked a variant after an SRT run of one keyframe interval | Fixed in `78c7cd9`; not run again |
| 9110 | `append-only`: a regional restarted below a cut-off shield. After a hold of 2 s it listed two subtitle segments fewer than before, although it had changed to the healthy shield | Fixed in `58a0236`; not run again. [A narrower case](../tree/failover.md) remains |
| 9101, 9157, 9176, 9179 | `no-spurious-failover`. In the first two, a regional left its shield while a publisher or origin was slow | Open |
| 9120, 9162, 9166 | Joins or sessions stayed outside a zone below its configured limit, perhaps because its edges measured less room | Open |
| 9110, 9120, 9166 | A takeover or a narrow link missed its target of delay | Not traced |

### With dropped packets

The faults of [the run on real machines](promise-sources.md#on-real-machines) also ran in 15 network namespaces on one 6-core machine, with pushed parts and without clock skew.

| Commit | Result |
|---|---|
| `b1f289e` | P1 to P7 held. A return by redirect, about 1 s after an edge's partition healed, cost a second timeout, probably on a connection in TCP's backoff. `f732969` delays the return, and it did not recur |
| `64d8789` | P5 was violated, with 7.67 s, on an edge narrowed to 60 Mbit/s. The edge neither moved nor stepped down a late viewer of parts, and the checker's viewers of parts did not switch down, which P5 assumes there |
| `aeeca5d`, the same seed | With viewers of parts that switch down, P1 to P7 held. The narrow edge took 3.28 s against a target of 3 s |

`both-ends-agree` held in all three, so its violations on real machines remain unexplained. An earlier run on a saturated core violated most rules and was not traced.

## Thirty runs on `7cc6b98`

Seeds 9200 to 9229 ran as above; 9222 finished 11 episodes and 9227 ten. 26 passed, against 17 of the [previous thirty](promise-sources.md#thirty-runs-on-7dbee6c).
No rule was changed afterwards, and nothing below is fixed.

| Seed | Rule | Observation |
|---|---|---|
| 9200 | `published-or-reported`, once | The losing publisher of a split pulled four segments 54 ms before it was fenced, and reported only three. The winner published its own segment under that MSN. The fourth may have reached the sequencer as a standby's media, which is not reported; that is unconfirmed |
| 9220 | P1 `uploaded-bytes`, 58 requests for one part | The encoder had omitted that audio part, so the publisher cut it from the whole segment. It has the omitted part's size, and the segment's bytes were right. The checker records no digest for an omitted part, so the rule is probably incomplete |
| 9208 | Target `takeover-delay` | 4.09 s against 4 s |
| 9210 | Target `edge-hang-delay` | 3.03 s against 3 s, behind the CDN |

**On fifteen real machines,** with pushed parts and skewed clocks, P1 and P4 to P7 held, `both-ends-agree` included. The narrowed edge's worst delay was 3.35 s with viewers of parts that never
switch down. 2 of 154 joins left a zone with room, against 49 of 152 before, and nine deliveries missed a target.

That run violated `stable-entry` and `stays-fetchable` for one MSN. The power cut of all origins, shields and publishers interrupted a segment after two parts, one above `saved_msn`.
The regionals closed it with those parts, and the origins listed a gap. P3 allows that for an unsaved segment, but the gap was saved before the checker saw the conflict, so its exception did not apply.

On `8f57809`, seed 3331393743 passed all 30 episodes on an idle 8-core machine, after three failures on four shared cores. There `PerTier` met every target: 176 ms for crashes, 419 ms for
simultaneous hangs and 910 ms otherwise. `ManyCold` had no failed request or retry, but failed on two stalls; it [needs 16 cores](../tree/failover-by-progress.md).
