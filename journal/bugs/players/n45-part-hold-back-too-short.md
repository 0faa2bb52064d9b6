# N45: a script's first playlist had `PART-HOLD-BACK` below twice `PART-TARGET`

**Found by** an independent tester, which is a model.

**Symptom.** With one RTMP rendition, 18 of 900 joins got 0.420 to 0.425 s for a target of 0.213 s. HLS requires twice the target. No effect on a player was seen.

**Cause.** The first response subtracts up to one target from a hold-back of three, and the target that a script gets is then raised by 3 ms.

**Fix.** The hold-back stays at or above twice the written target. That adds at most 6 ms of latency.

**Test.** `TestFirstPartHoldBackOfAScriptIsAtLeastTwoPartTargets` in `internal/delivery`.
