# The independent promise check

> Record a history from outside, then validate each promise. Every run and finding, the open ones included.

## Problem

Tests written beside the code share its assumptions. The promises are about what a viewer sees when faults combine,
and nobody thinks of every combination. [test/promise](../../../test/promise/README.md) was therefore written from the
requirements and the manual alone, without reading `internal/` or `cmd/`.

## Design

| Question | Chosen | Rejected, and why |
|---|---|---|
| When to judge | Record first, then one pure validator per promise | Asserting inside the viewers: a doubtful rule could not be corrected and applied to the same run, and a history from real machines could not be checked again with its fault log. |
| How to recognise bytes | Pseudorandom bodies, looked up by size and digest among the uploads | A header and checksum inside the body: a stale or misnumbered segment is consistent with itself. |
| What delay is measured against | Each second that a publisher accepted from an encoder | Each published segment: a stream that freezes in the publisher has no late segment. The worst finding was such a freeze. |
| How to partition | A TCP proxy per ordered pair of processes, through one cluster file per process | Packet filters need root. One proxy per node cannot tell the senders apart. The proxies also count bytes, which checks P7 without trusting a metric. |
| How to compare counters | Two readings of every node per second, used only if both agree | A tolerance for fetches in flight would hide a single duplicate. |
| What a stall is | Delivery delay above 2 s, the least buffer of a player that starts three segments back | A simulated buffer grows with each stall, so the check would weaken as the run goes on. |
| How to show that a rule can fail | A misbehaving proxy in front of the real binary, and changed records | A mock relay with bug switches would be a second implementation to maintain. |

"Increasing numbers" is true by construction for a viewer that always asks for its next number. The rule has force
only because the checker maps each MSN back to the encoder's run and index, and compares playlists over time.

## What it found

The first short run passed, and so did two of the first three long ones. Nearly every finding needed two events in
sequence, usually a restart and then something ordinary. Seeds are those of the schedule at the time; later episodes
changed the draws.

| Promise | Seed | Sequence | Effect | Fix |
|---|---|---|---|---|
| P5 | 13, 21 | A publisher is restarted; later its encoder restarts with the same names. | The stream froze in some or all renditions while every upload got 2xx. The frozen publisher kept the epoch, so the healthy standby could not take over: 24 s of nothing, until the run ended. | The publisher detects the restart also when the playlist arrives first. |
| P3, P2 | 13, 21 | A new epoch follows that freeze. | Numbers jumped by 14, and a cold node answered 404 for saved segments below the jump. | Lagging renditions get gaps. |
| P2 | 2742872666 | An origin recovers from an old disk and reports ready; the other is destroyed; the first is killed 230 ms later. | All 30 saved segments of every rendition were lost. The recovered window had been in memory only. | `/readyz` waits for the fsync. |
| P2 | 13, 33, 61 | A takeover, or a healed split. | The status showed `saved_msn` above `published_msn`, or that above `sealed_msn`. | The status keeps the order. |
| P5 | 21, 22, 31 | A viewer joins an edge that is cut off but does not know it yet. | The playlist had no backup, so the viewer was stuck for the whole fault, and for every later fault of that edge (8.5 s). | A backup is always listed. |
| P5 | 22 | An edge cannot send to its parents. | It left the isolated state for 1.5 s while 5 s behind, and admitted joins. | Isolation lasts until the node has caught up. |
| P5 | real machines | An edge's viewer link drops below its audience at the lowest rendition. | Each segment took 1 to 2.4 s, so no player timed out. Viewers drifted to 7 s behind at 20 Mbps and 9.7 s at 5 Mbps, beside two idle edges. | Late viewers are redirected to their backup. |
| P3 | 21 | A shield restarts and its first parent is cut off. | Its playlist went back by one segment. | A cold node waits for the highest MSN of any watch. |
| P3 | 71 | An edge restarts and its backfill is slow. | It listed the live edge alone, and a viewer who was one segment behind skipped one. | A cold node waits for the newest nine. |
| P4, P2 | 21 to 23 | A node restarts and a session fetches one rendition's window. | 429 for listed URIs: waiting for the backfill was measured as a congested link. | The measurement ignores that wait, and the cap allows a window. |
| P6, P4 | 32, 42, 43, 60 | An edge restarts. | Its own start was measured as saturation. It refused up to 52 watching viewers while serving fewer than 10, with a limit of 70. This was the most frequent finding. | Measurement has a floor, and refuses a watching viewer only after 3 s of overload. |
| P6 | 21, 22 | A join on an isolated edge. | 503 without `Retry-After`. | Every refused join has it. |
| 2 s target | 2742872666 | An edge fails over while its first choice is cut off from upstream. | It failed back to that parent in the same millisecond and became isolated: 2.9 s. | Failback needs the newest MSN and 3 s since the last switch. |
| P3 | 120, 122 | As seed 71, on a machine so busy that the wait for the newest nine expired. | One or two segments were listed, and viewers skipped one. | The wait no longer ends in a short playlist. |
| Variants | 120 | A join on a cold node that has fetched only some renditions. | The multivariant playlist lacked the others, for the whole session. | A join waits for the renditions, or gets 503. |
| P2 | 120 | After a power cut one origin is empty and the other needs 4 to 8 s to read its disk. | The empty one gave up after 1.5 s, reported ready and answered 404 for the saved window, until it copied it later. | It waits for a peer that is reading its disk. |
| 4 s target | 4211744022 | An isolated edge reaches a parent that is isolated too. | It left isolation and kept its viewers: 4.98 s. | Such a parent does not end isolation. |

No run showed a byte that the encoder had not sent, a URL with two bodies, or an unexplained fetch (P7).

Two findings stand as limits:

- Seed 101: a regional restarted while one shield was dead and the other cut off, and listed two segments fewer than
  before. A relay has no disk, and must serve a frozen window when the origins are down, so
  [guarantees](../../../docs/guarantees.md) now states this. The rule requires the highest MSN that a reachable parent listed.
- A slow viewer link keeps the 6 s of P5 but misses the 4 s target: 4.5 s at 5 Mbps and 5.7 s at 20 Mbps, one run each on
  a busy machine. The edge's port was capped with `tc` for 25 s under `promisecheck run`, with 60 viewers on three edges.

Starving every process at once is outside the promises, and it shows. Two clusters and their checkers on one core (seeds
120 and 122) were paused for up to 1.6 s at a time. The origins lost sight of each other and of the shields, and granted
epochs alone, as in a split network. 88 numbers got two segments, in some cases from different encoders in different
renditions, and viewers skipped numbers. None of the 88 had been saved when its second segment was uploaded. Audits
after a restart also got 404 for saved segments. In the case examined, an origin's bounded recovery had ended before it
had copied the window. [recovery.md](../storage/recovery.md) has the causes and fixes.

In seed 132, on a disk shared with those runs, `saved_msn` needed 11 s to catch up with nine segments after a partition healed,
because each took its own round of fsyncs ([saved-status.md](../storage/saved-status.md)). One observation is unexplained: on real machines, one viewer's first request to its healthy backup got no answer in 2 s,
while 290 other requests did, which made it 5.3 s late. The record now tells a connect timeout from a header timeout.

## Where the checker was wrong

Each of these was a rule that claimed more than the documents do, or a viewer unlike the documented players. No limit
changed.

- **A playlist went back by one segment after every process was killed.** The segment had been listed but not saved,
  and only the stopped publisher had it. After an outage the rule now requires the saved MSN.
- **An edge received 1.7 MB more than was published.** The standby took over after the encoders and probes had
  stopped, so the record lacked those segments. Comparisons with the uploads now end with the probes.
- **A join got 302.** A draining edge redirects joins, which is not a refusal.
- **An edge served 121 viewers with a limit of 120.** It had restarted in 0.1 s and admitted 118 joins. Three viewers
  of the old process noticed nothing and came back as already watching, which P6 requires. The rule now counts per
  process, and no longer skips the 4 s after a restart.
- **The audit asked for the losing side's segments after a split network.** `saved_msn` covers only the winner's.
- **Over HTTP/2, a viewer's timeout was recorded as "context canceled"** and so counted as a broken connection.
- **A probe timed out on a rate-limited edge.** A fault from outside also hits the checker's own connections, so a
  logged fault now excuses transport errors on its target. A wrong status is still a violation.
- **An edge was paused in the middle of a body,** and the viewer waited for its 4 s total timeout, which alone exceeds
  the 4 s target. The documented settings of Shaka and video.js give up after 2 s, so the viewer now does too.
- **A viewer left during its edge's fault** and was held to the 2 s of a healthy edge, because its last, abandoned
  request is not recorded.
- **Viewers did not switch down.** On real machines an edge with 120 Mbps of viewers was capped at 100 Mbps, and 27
  deliveries took over 6 s. Real players would have chosen a lower rendition. With that added, the same shortage costs
  1.3 s; a deeper one was a real finding.

Three rules became stricter. A number may have two segments only if it was not yet saved. A failing edge was excused for any status, and is now excused only for 503 without
`Retry-After`. `both-ends-agree` allowed one extra body per retry; on two busy cores that hid a planted duplicate, so
it now demands equality between retries.

An audit then found six corrections that were wider than the documented limits:

| Rule | Exempted before | Exempts now |
|---|---|---|
| `both-ends-agree`, `bytes-on-the-wire` | Every node, in an interval with any retry | One body per retry in that interval, and the byte limit of the node that retried |
| `stays-fetchable`, `survives-loss` | Every segment first listed during a split or 4 s after it | Those of the losing publisher, and those whose publisher the record does not show |
| `append-only` | A regression to the lowest parent, even a dead or unobserved one | A regression to the highest reachable parent; to the lowest running, observed one only if every link is uncertain |
| `viewer-sequence` | Skips throughout a split | Skips in the 4 s after it heals |
| Two segments under one MSN | An origin's and a publisher's fault within the same 5 s | Only faults that overlap |
| `refusal-form` | A 302 from a killed, paused or draining edge | A 302 from a draining edge |

A viewer that changes sides during a split needs no exemption: it requests its next MSN, and waits if that side is behind.
The narrower `viewer-sequence` first reported 52 skips in seed 62. The viewers' side had declared a gap under an MSN that
the other side had already listed as a segment, so the rule now also reads the gaps in the viewer's own playlists.
Of 30 recorded histories, only the two starved runs of seed 120, which had already failed, gained violations: 41 and 31
more of P2, and in the second 32 more skips. They were not traced.

### A fork while both origins fail

In seed 3173305145 origin-1 could not send, and origin-2 received 250 kB/s of a 1.6 MB/s stream. Both publishers were healthy.
One MSN was a segment on origin-1 and a gap on all ten other nodes, which broke `stable-entry` in two runs and `stays-fetchable` in one.
The first explanation was that the writer had been silent, so only the rule was wrong. The records showed a fault on each side.

| Question | Record |
|---|---|
| Was the segment saved? | No. Its publisher's `saved_msn` stayed one below it until it was fenced. In one run that publisher regained the epoch, and `saved_msn` then passed the MSN, meaning the gap. |
| Could a reachable node have held it? | No node but origin-1 ever listed or served it. |
| Was the writer silent? | **No.** origin-2 listed a new segment of another rendition 72 ms and 273 ms before it granted the epoch. |

The product counted only a higher MSN as activity. Without the peer's consent it now counts every new upload. The seed then still
forked in three of four runs, after real silence, because one 1080p upload takes 3 s at that rate. No promise forbids that, and the takeover
rule implies it, so the exemption had been too narrow.

| Exemption for overlapping faults of both origins | The two runs before the fix | The three after it |
|---|---|---|
| None | Fail | Fail |
| Unconditional (rejected: it would have hidden the early grant) | Pass | Pass |
| Only if the writer was silent at the second origin (chosen) | Fail | Pass |

A second guess, that the rule overlooked a gap against a segment, was wrong: a gap has its own URI. The audit was meant to skip forked
numbers, but stored its marker under MSN 0. The marker is gone, and the validator alone decides.

### Exemptions that hid wrong answers

| Rule | Not checked before | Found in earlier histories |
|---|---|---|
| `file-found` (new) | A 404 in an outage, or from a node whose playlist gets 503 | Seed 32: a restarted shield that reached no origin denied a saved segment. Seed 122: so did an origin with an old disk. |
| `stream-found` (new) | A 404 for a media playlist, for a probe's join, or in a stream's first second | Seed 63: an edge answered a join with 404 after 5 ms, when the stream was already listed. |
| `six-seconds`, `nothing-dropped`, the targets | The stream without a standby, during any fault of the other stream's standby | 1 to 5% more deliveries are checked. Only runs that had already failed gained violations. |

Of 45 earlier histories, checked before and after these changes, none lost a violation, apart from late deliveries that moved
from `takeover-delay` to a stricter rule.

## A wrong guess

The runs shared 32 cores with other work, at load averages of 30 to 200. That looked like a source of false alarms,
and the report lists when the checker itself was not scheduled for that reason. In fact CPU starvation widened
windows that also exist on a quiet machine: the refusals after a restart and the lost recovery were seen on both.
The limits on delay do need a quiet machine. With five runs on ten cores, seed 93 was 7 s behind during an overload,
while the publisher alone took over a second to hand a segment to an origin. With three runs on
eight cores the same seed broke no promise.

## Repetitions of the long mode

Long mode ran seven seeds on commit `712bf41` and five on `93481d2`, each alone on an 8-core machine. Nine passed.

| Seed | Finding | State |
|---|---|---|
| 3127812561 | After a power cut, an origin with an empty disk started 20 ms before its peer, found the connection refused, and announced that no stream existed. Three joins got 404 | Fixed: it retries for 1.5 s. The seed then broke no promise, but missed the 4 s target for a failed edge by 0.4 s, which [failover.md](../tree/failover.md) explains |
| 3759988942 | A publisher returned with an old disk under a running encoder, and sealed new segments with the initialization section of the encoder's first run | Fixed: [restored-resources.md](../ingest/restored-resources.md) |
| 3759988942 | One second after a 10 s outage in which nearly every node restarted, an edge answered 19 requests of watching viewers with "no room" | Fixed: [admission-controller.md](../capacity/admission-controller.md) |

`promisecheck run` on ten machines, with clocks skewed by +90 s and −3,600 s, broke no promise on either commit through partitions in one and both
directions, power cuts in every tier and on both origins at once, pauses, and a 1 Mbit/s regional. It missed one speed target each time: 4.25 s
for an edge whose link shrank (target 4 s), and 2.75 s for an edge that lost power within 3 s of a fault in every other tier (target 2 s).

Twelve runs were too few: later rounds kept finding faults that show once in ten to twenty runs. Each run had an 8-core machine to itself.

| Commit | Passed | Findings, by seed | Entry with the fix |
|---|---|---|---|
| `1ebf2bd` | 7 of 14 | The three above again; 3173305145, a takeover from a writer that was not silent, and uncounted copies; 815628985, a cascade after a failback; 2367971925, a cold edge behind a slow parent | [recovery](../storage/recovery.md), [failover](../tree/failover.md) |
| `c63b350` | 17 of 18 | 3173305145 again | [recovery](../storage/recovery.md) |
| `023bdaa` | 8 of 10 | 3728677188, a slow publisher that was never replaced; 1903890361, viewers refused after an outage | [epochs](../storage/epochs.md), [admission](../capacity/admission-controller.md) |
| `df78d58` | 9 of 11 | The same two, in seeds 3009266690 and 2769669231 | |
| `2472513`, `ba752a3` | 12 of 13 | 1759280550, a grant with stale heads | [epochs](../storage/epochs.md) |
| `3a7c16c` | 10 of 12 | 349476672, a spool from before another epoch; 3331393743, a permitted fork whose second origin failed 1.3 s after the first listing | [epochs](../storage/epochs.md); the exemption was widened to that order, and restored after the fix in [lease](../storage/lease.md#the-fork-of-seed-3331393743) |
| `2f9df37` | 11 of 11 | None, in the last three seeds and eight new ones | |

The last three findings all needed both origins to be faulty or cut off from each other, and concerned only unsaved segments. That is where
another fault is most likely to remain.

On ten machines, with the skewed clocks and faults above, `ba752a3` and `2f9df37` broke no promise. The first met every speed target. The second missed two:
4.84 s for an edge whose link shrank, and 2.16 s for an edge that lost power. A power loss closes no connection, so a viewer with a request
in progress waits for its 2 s timeout, as in a hang.

## Drifting renditions, the lease and zones

The first checker had the product's old assumption: every rendition had 1.000 s segments under one MSN. It could not see media
dropped to align numbers, a slow encoder, or a session that loses both of its edges. Its encoders now have a media clock, and
its viewers a track per kind of media.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Drift within a two-minute run | 1.001 s video and 0.96 s audio: one MSN every 23 s | ffmpeg's own drift needs 17 minutes for one. |
| Alignment | Compare pairs of segments by their encoder's media time | Reconstructing the expected playlist would be a second sequencer. |
| "Reported as lost" | A problem that names the file or its MSN, used for one upload | Any problem at about that time would let one report excuse every loss. |
| What a viewer knows | Two listed edges and the last redirect | The earlier viewer kept every host that it had been redirected to, which no player does. |
| Random faults in the default run | Two bounded episodes on the same cluster: 127 s and 105 CPU-seconds on two cores | A second cluster took 153 CPU-seconds in 107 s. An unbounded draw chose a rolling restart, with 16 s per edge, and took 181 s. |
| Cost of a long run | 100 viewers at a quarter of the bitrates: 1.05 and 1.24 cores in two runs on two cores | |

### Findings

| Seed | Finding | State |
|---|---|---|
| 5006 | P5: a publisher that had been replaced after one late segment did not replace a writer that lost three variants. Viewers were 9.3 s behind. | Fixed; the seed passes |
| 1 | P3: when one origin's inbound partition healed, the standby replaced a healthy writer, in one of four runs. | Fixed; four of four pass, too few to prove it |
| 1 | After that partition, a slow encoder was replaced in 6.7 s instead of 4.5 s. | Fixed |
| 5001, 5004 | Uploads accepted just before a demotion were neither published nor reported. | Fixed |
| 1 | The first subtitle batch of a restarted encoder was held for 3 s. | Fixed |
| 5001 | P6: with edges failing in turn, a full edge refused 76 requests of watching viewers while others had room. Edges had no figures of each other. | Fixed |
| 5001, 5004, 5011, 5012, 6003 | A session that was redirected into the zone of its other listed edge needs two timeouts when that zone hangs: 3.2 to 3.5 s, and 4.8 s for polled subtitles, against 3 s. | Open |
| 5010 | After a publisher restart, a subtitle batch that spans the restart gets the discontinuity 3 s before video does. | Documented; the rule allows it, because the alternative drops accepted media |
| 5008, 5010 | A node failed over although nothing had a fault, on busy CPUs. | Open |
| 5004, 5013 | A shield left an origin whose link to the publisher was impaired. | The rule was wrong, and now counts that as a cause |
| 1, 6003, 6006 | On starved CPUs, a displaced viewer got 410 for the rendition that it was playing, and another 503. | Open |

Four new rules claimed too much at first:

- A join before the first subtitle batch has no subtitles. Listing them would break P4, and waiting would delay the video.
- Dates differed by 9 ms after a publisher restart. Without the encoder's dates, a publisher that missed segments cannot know their durations.
- A takeover can repeat one segment, because all renditions resume at one time. `no-replay` allows one.
- The takeover from a slow encoder within 6 s is a speed target: viewers were under 3 s behind. The promise is checked at 9 s. A first guess, that
  the standby counted itself as behind, led to an exemption that would have hidden seed 5006 from this rule. It was removed.

One existing rule changed: subtitles skipped a discontinuity sequence whose run ended before their first segment, which alignment
requires. The targets were tightened from 2 s to 1 s for parents' faults, and from 4 s to 3 s for a hung edge.

### Runs

Long runs had 8 to 12 episodes instead of 30. Those marked * had two cores to themselves. The others shared 16 at load averages of 12 to 240.

| Commit | Passed | Missed only a target | Broke a rule of a promise |
|---|---|---|---|
| `d85dafb` | | | 5001 |
| `02f4bbf` | | 5001 | 5004*; 5003* and 5005 only the first form of `no-replay`. 5002* was stopped after 6 minutes. |
| `ad1d07e` | 5007 | 5002, 5008 | 5006; 5009, a delay of 2.12 s under overload while the checker itself was not scheduled |
| `0fea8c6` | | 5011, 5012 | 5010 |
| `0aa11b8` | 5006 | 5013 | |

Without parts, the default run passed three of four times on `d30c08c` and four of four on `0aa11b8`, each on two cores of its own.

## Parts

A third stream with parts would not have fitted on two cores, so one run in three replaces two of the main stream's variants by three
parts per segment. A new writer may close a segment after any part. The encoder therefore records every prefix of a segment as a
valid body, and "never withdrawn" becomes a comparison: the segment under a listed part's MSN has at least that many parts, of the same run.

`content-order` first rejected a segment that was closed early and then published whole. A restarted publisher can resume only at a keyframe, so the
choice is between repeating less than one segment and dropping the rest of it. The rule now allows the repetition.

Seeds 6003, 6006 and 6009 first ran at load averages of about 200, with the checker unscheduled 64 to 109 times, and broke many rules. Most of those
violations were not traced. They include five audits of saved segments that got 503, three of `viewer-sequence` and one unreported upload.
The checker's encoder then sent parts out of order, which it no longer does, and that exposed three faults. None was checked again:

- A whole segment that replaces a missing part is listed as one part of 0.667 s, above `PART-TARGET`.
- An audio segment was closed before its late parts, and the next followed without a discontinuity.
- An audio segment was published after one that was three segments newer.

| Commit | Seed, episodes | On two cores of its own |
|---|---|---|
| `827da54` | 6003, 10 | No broken promise; 3.3 s for a hang with two timeouts |
| `827da54` | 6006, 10 | Passed |
| `c857210` | 6012, 6; and 6013, 6, without parts | Passed |

With parts, the default run passed four of four times on `827da54` and two of two on `c857210`, in 125 to 130 s on two cores.

## Runs of 30 episodes

Four runs on 069f1af, each on two CPUs beside other tests:

| Seed | P1 to P7 | Other findings |
|---|---|---|
| 1873759770 | Held | One upload that a publisher accepted 0.1 s before it was fenced was neither published nor reported. A hung edge took 3.25 s; one failover without a fault |
| 2025326747 | Held | 11 deliveries over 1 s in parent faults, one of 1.61 s; seven failovers without a fault |
| 413731495 | Held | 75 deliveries over 1 s in parent faults; one failover without a fault |
| 2323310989 | Unknown | Cut off by a timeout of 15 minutes, which was too short |

The sequencer judged the publisher's role when a playlist listed the upload, not when the upload began. That fits the log, and b116018 corrects it.

Twenty runs of 12 episodes on b116018, seeds 7000 to 7019, each on its own 4-core machine, broke no promise and lost no upload. Thirteen passed entirely.
Seed 7001 missed the takeover target (4.47 s against 4). Seeds 7002, 7006, 7008, 7010, 7015 and 7016 missed that of a hung edge, with examples
of 3.2 to 4.6 s, mostly for polling viewers. Each was a whole zone that hung while the network was full. They were not traced further; the [two timeouts after a redirect](../capacity/routing-sessions.md#two-timeouts-after-a-return) would explain them.

[promise-sources.md](promise-sources.md) continues with every ingest protocol, the CDN and later runs.
