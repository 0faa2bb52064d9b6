# N472: several long tests of admission fail

**Open.** They failed on shared cores while [budget-model](../../design/capacity/budget-model.md) was built. None ran on `cf66230` on the same machine, so each may be a regression or the machine's.
They are not marked as expected failures, because that would hide a regression.

| Test in `test/admission`, with `SEGRELAY_LONG=1` | Result |
|---|---|
| `TestHouseholdOverload`, behind a shaper | Two of three cases stepped 6 and 29 viewers down, and nobody stalled. [K17](k17-surge-behind-proxy.md) has it |
| `TestHouseholdOverload`, on a full CPU | 2, 3 and 200 viewers stepped down |
| `TestEdgeBelowHalfOfItsCapacityLimitsNobody` | Two mixes of slow readers failed |
| `TestDistantViewersAreNotRefused` | The case of 200 ms failed |
| `TestLostCapacityAffectsOnlyTheNewestViewers`, with a second edge | On a link, the edge refused joins before its headroom had shown that it was full, so the test did not reach its fault. On a CPU, the edge stayed at 90% and moved nobody, without a stall |

So the fix of [N167](n167-order-of-moves.md) is confirmed only in the simulation.

`TestSimulatedRequestFloodChangesNoAdmission` in `internal/routing` also fails in long mode with three of six seeds: a few of 200 joins are refused in a network that is over 99.9% full, as in [K27](k27-refusals-with-room.md).
