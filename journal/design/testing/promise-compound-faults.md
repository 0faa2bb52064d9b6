# Compound faults in the promise check

> Time faults against each other, and excuse a fork only if nobody held the media. It finds four faults of the first release and three regressions; lists every run and each review of a changed test.

## Problem

[Thirty long runs](promise-rules.md#thirty-runs-on-7cc6b98) had found almost nothing, and a trial from outside then broke P2, P3 and P5 on `c15e4e7` in five ways.
Each needed a fault that the check lacked, or two faults with a particular timing. One also fell under an exemption that repeated a limit of the manual.
The check had been written from that manual, so it had inherited the limits.

## The faults

| Fault | Chosen | Rejected, and why |
|---|---|---|
| Repeated pauses | One recorded fault that spans all pauses | One for each pause: the harness waits for readiness after a fault, which changes the rhythm. |
| Slow disk | `strace` attaches to a running process and delays fsync, rename and unlink | A restart under `strace`: the restart hides what a running process does. A cgroup limit: it slows the journal of a shared disk. Seccomp notifications: about 100 lines to avoid one permission. |
| What a slow disk excuses | Only a late `saved_msn` | Recording it as a failure of its process: every exemption for a failed origin or publisher would have applied. |
| Latency | Fixed for each pair of processes, and selected by the seed | Latency for one episode: a queue in every proxy would have changed the back pressure of all older faults. |
| Budget race | A stream of 32 renditions reserves `window.max_bytes` in equal steps | One large segment: the checker would have to compute the free budget as the product does. |
| Default timeouts | Five seeds in eleven run the edges' watchdog, with viewers that wait 10 s | All seeds: an edge without a supervisor and the segrelay player's timeouts are still supported. |

## What they find on `c15e4e7`

Each run had 60 viewers at a quarter of the bitrates. Two runs shared two cores, except for seed 10024.

| Seed, `SEGRELAY_EPISODE_NAMES`, episodes | Violations |
|---|---|
| 10010, `PausingOrigin`, 4 | `standby-takes-over` in three episodes, with viewers 9.5 s behind. With pauses of 0.39 s the takeover worked |
| 10001, `BelowCutOff`, 5 | `append-only` in three episodes: on a shield, a regional and an edge, by up to three segments |
| 10011 and 10004, `UpperTiers\|WriterPath`, 6 | `stable-part`, 110 and 88 times. Seed 10003, without parts and with the old exemption, passed |
| 10024, the final budget race alone | 175 requests for listed segments got 404, and viewers skipped a number 86 times |
| 10017, `SlowDisks`, 4 | None. A build without fsync violates the new rule `saved-after-fsync`, which shows that the delay takes effect |
| The default mode | `append-only`, `standby-takes-over`, `survives-loss` and, with the correction below, `stable-entry` |

Two faults of that trial are still not found. Uploads that start in the 32 ms before a publisher is fenced fall between two readings of its status, so the record cannot show whether
they were a writer's. The check also has no tokens, so it cannot see a missed revocation. Both have tests beside the code.

Seeds 10024 to 10026 first ran together on two cores. They were starved, violated most rules, and were not traced.

## Exemptions

| Rule | Exempt before | Exempt now |
|---|---|---|
| Two entries under one unsaved MSN | Whenever an origin and a publisher, or both origins, had failed | Only if no working node held the first entry, or if the node with the second was cut off |
| A shorter playlist after a restart in an outage | Down to `saved_msn` | Only what no working source of that node holds |
| A join that an edge redirects to itself | Three times | Never. The product no longer does it |

**The first version of the fork rule was too weak.** `c15e4e7` passed the default mode with it, although the record showed two segments under one MSN. An edge had closed the segment
with the one part that it held, and the restarted publisher had published the whole segment. Both contained the part, and no node had listed either before the kill, so there seemed to be
no holder. A held part now forbids two entries that both follow the grant. The same reading showed that a part was compared with neither entry of an excused fork.

**Probes were blind after a move.** In one run, the probes of one edge got 15,166 redirects, because it had moved their sessions. They now join again.

## Seed 9220 was a gap in the checker

The seed repeated its violation on `c15e4e7`. The encoder had lost one tick of audio uploads, and then uploaded the whole segment. The 1,459 bytes that the publisher served have the digest of
the part that the encoder would have sent, regenerated from the seed. The model knew only the uploaded parts and the remainders of a segment. It now records an omitted part when its segment
is uploaded. `TestPartCutFromWholeSegmentIsChecked` fails on the old model, and plants a cut that is one byte short, a cut that is one byte late, and a flipped bit.

## Stalls

Each report now sums all stalls. Counting deliveries that are over 2 s late was rejected, because an outage of the encoders has no deliveries. A simulated player sees those stalls too.
Its buffer is capped at its hold-back, so that it does not gain slack with each stall. The totals depend mostly on the outages that a seed draws, so compare them only for one seed.

## A takeover inside a keyframe interval

A standby now starts with a 3 ms copy of its keyframe and compresses the earlier pictures into 3 ms ([takeover.md](../players/takeover.md)). The copy, at first 1 ms long, violated three rules, 6,792 times in four takeovers.
Skipping the first segment after a discontinuity would have hidden any fault there. The rules instead model the copy and the 6 ms, and check every later frame as before.

## Runs

Each run had 60 viewers at a quarter of the bitrates, two cores of a busy machine and its data directories in memory, unless its row says otherwise. That is less than the long mode's default load.
"Selected" episodes were chosen by name, mostly takeovers. The stalls include the exempt ones and those of outages.

| Commit | Seed | Ingest | Episodes | Stalls, seconds | Result |
|---|---|---|---|---|---|
| `9a8d5a0` | 10102 | push with parts | 12 | 484, 557 | `append-only`, before its fix |
| `9a8d5a0` | 10101 | push | 12 | 257, 472 | The budget race, before its fix |
| `7dd82bc` | 10103 | pull | 12 | 146, 197 | Passed |
| `031f78e` | 10104 | pull with parts | 12 | 367, 452 | Passed |
| `c3e5b11` | 10105 | RTMP | 12 | 575, 790 | `bytes-on-the-wire` (1) |
| `c3e5b11` | 10106 | SRT | 12 | 347, 536 | Target `parent-fault-delay`: 1.01 s against 1 s |
| `5fe5e0c` | 10112 | RTMP | 20 | 768, 1312 | `bytes-on-the-wire` (1) |
| `80ef355` | 10200 | push with parts | 6 selected | 111, 89 | Passed |
| `495cd72` | 10111 | pull with parts | 20 | 442, 867 | `stream-found` and `refusal-form` (2) |
| `cf2d328` | 10203 | RTMP | 6 selected | 24, 30 | Passed |
| `cf2d328` | 10205 | fMP4, watchdog | 8 selected | 73, 201 | Passed |
| `cf2d328` | 10113 | SRT | 20 | 553, 1015 | Passed |
| `cf2d328` | 10114 | fMP4 | 20 | 400, 810 | Passed |
| `db975e8` | 10115 | push, watchdog | 20 | 450, 1046 | Passed |
| `e71cc7e` | 10214 | push with parts, watchdog | 10 selected | 97, 39 | Passed |
| `e71cc7e` | 10116 | push with parts, watchdog | 20 | 345, 756 | Passed |
| `9912b23` | 10203 | RTMP, watchdog | 4 selected | 2, 0 | The keyframe's copy, before the rules modelled it; 12 viewers on shared cores |
| `9912b23` | 10117 | pull, watchdog | 20 | 274, 486 | Passed |
| `53dfbf9` | 10217 | RTMP, watchdog | 10 selected | 625, 446 | Passed |
| `64177b5` | 10226 | fMP4, watchdog | 10 selected | 105, 141 | Passed |
| `6444064` | 10119 | RTMP, watchdog | 20 | 556, 1188 | A wrong rule (4) |
| `64177b5` | 10118 | pull with parts, watchdog | 20 | 229, 485 | Target `no-spurious-failover` (5) |
| `b14c9f4` | 10231 | RTMP | 8 selected | 167, 183 | Passed |
| `d9814f2` | 10232 | SRT | 8 selected | 320, 215 | `no-replay` (3) |
| `7cf79ed` | 10120 | SRT | 20 | 565, 1226 | Passed |
| `7cf79ed` | 10121 | fMP4 | 14 | 1360, 2375 | 120 viewers at half of the bitrates: `no-stall` and five targets (6) |
| `79d42d8` | 10123 | push with parts | 14 | 147, 259 | Passed |
| `9817c8e` | 10232 | SRT | 8 selected | 274, 179 | The keyframe's copy had grown to 3 ms. The record passes with that model |
| `b3f5fb9` | 11 | RTMP | 9 selected | 84, 63 | The same, and a copy at the time of its keyframe. The record passes with both; 8 viewers |
| `b3f5fb9` | 10121 | fMP4 | 3 selected | 62, 20 | Passed, with the same load (6) |
| `c489c8e` | 11 | RTMP | 9 selected | 84, 67 | The copy at the time of its keyframe. The record passes with that model; 8 viewers |
| `c489c8e` | 10232 | SRT | 8 selected | 328, 194 | Passed |
| `c489c8e` | 10105 | RTMP, watchdog | 12 | 499, 662 | Passed |
| `c489c8e` | 9200 | pull | 8 selected | 93, 241 | Passed. The schedule is not that of the earlier run with this seed |

| | Finding | State |
|---|---|---|
| 1 | Before a grant, a restarted origin fetched the same open parts from every holder: 607 kB in a second in which 469 kB were published | Fixed in `5f9956a`. Seed 10231 repeats those episodes and passes |
| 2 | An edge that had held a request for `/join` for 3 s redirected it to a URL that got 404. The relative redirect of the join URL is the probable cause | That redirect was deleted in `80ef355` |
| 3 | A standby whose encoder had just restarted published the last 100 ms of its ended run, so the picture jumped back 1.2 s. Seed 11 with RTMP shows it too | Fixed in `b03c4cb`. It recurred in none of four runs of these seeds |
| 4 | A preload hint got 503 after 3 s, which viewers with short timeouts had never waited for. The takeover took 3.4 s beside an origin with pauses of 1.7 s | The rule took it for a refusal, and now treats it as a reload's timeout. The record passes |
| 5 | An edge left its healthy regional 481 ms after that regional's shield had become slow | [Traced](promise-full-load.md#findings), like seeds 9101 and 9157 |
| 6 | In two overloads, deliveries took over the 2 s of P6, and regionals failed over without a fault | Probably starvation: 660 TLS viewers, 13 processes and the checker shared two cores, at a load average of about 48. Three such overloads passed on both `c15e4e7` and `b3f5fb9`. [Confirmed](promise-full-load.md#findings) |

The default mode passed on `b24a344` and `b14c9f4`, in 226 and 229 s, of which the new episodes take about 38 s. The second run missed the target `returns-to-zone` twice, which was not traced.

## The endurance test

A tenth of its viewers poll again. It now asserts what it had only logged: no stall at any takeover, none for whole segments on a silent edge, and one of at most 1 s for parts.

One run on `0648e8e` had 18 faults (`-duration 540s -seed 5`, two cores), and **failed.** With an edge's links to its parents at 20 kB/s, viewers of parts stalled 8 times for up to 0.81 s, two of
them repeatedly. That is [open](../capacity/routing-by-zone.md). A cut-off edge stalled 8 of them once, within the limit. No viewer of whole segments stalled, and none at the seven faults of publishers and encoders,
so the last exemption, for a silent publisher, was removed after this run. The segrelay player of parts stalled three times, which the test does not assert. Every series was flat. The hour was not run.

## Changes to other fault tests

The checker's author, a model that wrote none of these changes, compared each with the test that it replaced.

| Commit | Change | Verdict |
|---|---|---|
| `2746311` | `/join` without a JWT gets 401 | As strict: the 503 is still asserted, with a JWT. |
| `411d23e` | A restarted or isolated origin abstains instead of vetoing | As strict. The veto was the fault, and 150 new schedules include a healthy writer that must stay. |
| `7dd82bc` and its two predecessors, `4b301b7`, `e4ac131`, `edfbf9d` | Budget, catch-up, simulated edges, slow disks | Stricter, or only additions. |
| `50e03f9`, `531dc7b`, `0476336`, `fc72aa6` | Tests of a paused edge run it without its watchdog; default players on a silent edge | As strict. The one deleted test has a superset. |
| `9be5839` | The endurance test pauses its measured edges for only 300 ms, and hangs another | Accepted: a restart would hide a leak. A leak after a long pause of an unsupervised edge is no longer measured. |
| `f4d0a15` | Simulated viewers wait 10 s | Stricter. The test of a cut-off zone without neighbours keeps the short timeouts, so default players miss P5 there. |
| `00c14cf`, `53aff18` | The simulated viewer accepts 204 for a hint, and starts within a whole segment | Accepted: neither gives it more buffer. |
| `600e3e0` | A takeover continues without a hole | Stricter: no stall is allowed. |
| `e7f528d` | A wait of 5 s before the first forced switch, added after a failure | Accepted: the wait is measured, later switches had it already, and a limit on p99 is new. |
| `d4140c7`, `e3e44c3`, `0df68ed`, `cf2d328`, `49b83b1`, `f94025e`, `b860df4`, `53dfbf9` | TLS for the sample caches, benchmarks, new tests, the rule `true-silence` | Additions. No limit changed. |
| `495cd72` | An exactly fitting simulated surge may be refused in the last 0.1% of the capacity, instead of never | **Looser.** It follows from the deletion of held slots. |
| `deeb7c5` | The simulation's limit of 1,000 joins a second at an edge scales with the number of zones | 896 at the default size, but **looser** at the full size, with 1,792. |
| `80ef355` | 65% instead of 80%, and a paused edge counts as failed | Those two are withdrawn targets. It also dropped the checks for step-downs, allowed 10 s after a pause, and configured a limit behind the proxy. |
| `5bab8b7` | Restores the step-downs, 6 s after a pause, and the proxy without a limit as a known miss | It reduced the audiences with slow readers to as little as 24% of the capacity, and let a join time out. `336c7f9` restores the 48%, and the check on a full link. A join on a full CPU may still time out, which is **looser.** |
| `0648e8e` | Two cores admit 8,000 viewers instead of 10,000 | Accepted: it is the ratio of 65% to 80%. |
| `f94025e`, `817e48d` | The packager's property tests | They accept only the exact silent frame, and a repeated keyframe only after a reported pause. **Looser** in `TestVideoContinuesWhenAudioStops`: 19 parts instead of 25, because the video of the last second waits for audio that may be late. |
| `8b19164` | The default test of an overloaded proxy has five times the bitrate and 30 joins a second, after it had stalled up to two viewers for 0.2 s in 4 of 8 runs | **Looser, and objected to.** It changes the workload of a failing test. At `c15e4e7` this test had simultaneous joins and no configured limit. The long mode keeps the simultaneous joins. |
| `f5ddbbd` | A new test of Chromium's reload | An addition. |
