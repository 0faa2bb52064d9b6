# A review of changed tests

> Review the simulated viewer, the admission tests and the checker itself. The viewer is more lenient than default players in two ways; one exemption was narrowed.

## Problem

A test that changes with the product can hide a fault. Some changes had been read only by their authors: those of the simulated viewer, the admission tests on the household path, and the promise check itself.
The reviewer, a model, wrote neither them nor the product. The verdicts come from reading, unless they name a run.

## The simulated viewer, since `c15e4e7`

No change touched the buffer, the definition of a stall, or its exemptions. Three effects of `f4d0a15` are more lenient.

| Commit | Change | Verdict |
|---|---|---|
| `f4d0a15` | A silent server is left after 10 s | Stricter for a hang, and true to hls.js and Shaka Player |
| `f4d0a15` | The same 10 s apply to a segment that a full edge delays. The limit was 1.5 s, or 4.5 s without a backup | **More lenient than two default players.** video.js aborts a segment after 1.5 target durations, except on its last rendition, and Shaka Player after 5 s between bytes. "No failed request" under overload therefore holds only for hls.js |
| `f4d0a15` | A join times out after 10 s instead of 5 | **Looser** for "no join times out", but true to the players |
| `f4d0a15` | A viewer of parts takes any 503 of a blocking reload without `Retry-After` for the server's timeout. Before, the request had to have waited | **More lenient than the players.** An immediate 503 now counts as neither an error nor a failover, whereas Shaka Player and video.js change their edge and rendition. Stalls are still counted. The commit's message does not mention this |
| `00c14cf` | 204 withdraws a preload hint, as 404 does | Accepted. A listed part still needs 200 |
| `53aff18` | A first segment without listed parts is loaded whole | Accepted. The media before `PART-HOLD-BACK` does not count as buffer, which its test asserts |
| `d1c6cd1`, `b4569a6` | Traces, the total stall time, and the edge to which a failure is attributed | No effect on behaviour |

## `test/admission/household_test.go` and `room_test.go`

| Case | Verdict |
|---|---|
| `Slow`, `StillPicturePolling`, and the bottlenecks `Uplink` and `ShallowUplink` | Accepted. They are additions with all the assertions of the other cases |
| No step-down and no unanswered join in any case without a pause; 6 s instead of 10 after a pause; 48% with slow readers too | Stricter |
| Stalls are counted before the capacity is measured again | Accepted. That measurement turns admission off and ends with a stall |
| `TestHouseholdOverload` as a whole | It asserts no limit on the time to the first segment, and a wait for it is not a stall. A viewer who was refused once, then admitted and never served, counts as refused. The random cases draw neither parts nor polling |
| `TestEdgeBelowHalfOfItsCapacityLimitsNobody` | It asserts "refuses nobody". **"Delays nobody" is only logged** for the startup |
| `TestNineIdleEdgesAdmitAnAudienceWithSlowReaders` | **It logs the viewers that never started, and does not assert that there are none.** Joins that time out pass it |
| `TestEdgeLimitsNobodyForTheirOwnSlowLines` | **It passes if nobody joins.** It asserts three counters of refusals, and neither a start nor the bytes |

`689ca56` answered this: the three tests of `room_test.go` now assert that the viewers start, or half of them on slow lines (at first nine tenths), and the overload test logs the longest startup. No test there limits it.

## The promise check

These are the [changes of its previous author](promise-full-load.md#changes-to-the-checker).

| Commit | Change | Verdict |
|---|---|---|
| `bb8f3a0`, `eb5765b` | The lower of two rates; no repeated keyframe | Stricter, as stated |
| `4a18272` | `redirect-keeps-playlist` and `retry-jitter` | New rules. The first compares whole segments, and not parts. The second accepts any two values |
| `0987b5b` | A 503 for a preload hint counts as a redirect | **Wider than stated.** A fault of any other edge excused it, and a 302 for the part counted as a delivery. Both now violate the rule, and have a test. The rest is accepted, although a default player pays more for a 503 than for a redirect |
| `cd0a16e` | A restarted node may receive the interrupted segment's parts | Accepted. The allowance is those parts' size, for that node, while the segment is open |

## Changes since `d6e277a`

| Commit | Change | Verdict |
|---|---|---|
| `9233a67`, `8e7a16a`, `7f332eb` | New unit tests of the link, the plateau and the pacer | Accepted. No assertion was removed |
| `9233a67` | The simulated edge delays a first segment from its request, by up to 8 s | It follows the product. `689ca56` shortens that to 4 s, which still exceeds the timeout of video.js |
| `f3f0c36` | A takeover after a stopped variant repeats nothing, where the test had expected a repeated segment | Accepted: the old expectation was the fault of seed 13011, and the six new cases are exact. The old test also kept that variant's viewers from waiting for the next segment, which only `takeover-delay` now limits |
| `537f14b`, `914efba`, `60459e3`, `710813d`, `ccaba38`, `f6ed050`, `8c30f5d`, `f221c9e` | New tests of ingest and the lease. The SRT test expects one more report | Stricter |
| `19af2cf` | All viewers of the proxy test join at once in the default mode too | Stricter. It ends an earlier objection |
| `0d72803` | A periodic reload of Chromium is now held, and Shaka Player gets a hold-back with separate audio | They follow the product, with exact expectations. The new test of every phase asserts playback after the last pause, and not the absence of freezes |
| `fcfac55`, `05c3b75`, `b4e1b96`, `c476367`, `7ab9e7c` | New tests and benchmark cases | Accepted. No assertion was removed |
| `c95a73c` | keepalived's real-time limit | Accepted, but the test checks only a line of the configuration |
| `3bfeb7b` | After a loss of capacity, newer viewers may keep 20% of the demand while older ones move. The limit was none | **Looser, and since reverted.** It had replaced a failing test |
| `3bfeb7b` | That test skips the two uplinks | Accepted: it never applied them. No case of it takes capacity from an outside traffic shaper |
| `3fedbbf`, `bc3f96b`, `38b0290` | New tests of the dates after a slow restart, the byte rate, the link's recovery and steering | Accepted. The link's test starts from a low estimate, so it does not assert that a partition leaves the estimate alone |
