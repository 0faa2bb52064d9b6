# N8: after an earlier `stream end`, the standby never took over

**Found by** independent testers, which are models.

**Symptom.** A stream was ended by command and started again by one encoder. When the writer died, the other pair published nothing, although `stream takeover` reported success.

**Cause.** Only a period that the publisher itself started cleared its end flag, and discarded media made no claim.

**Fix.** [The rule for ends](n7-end-outlives-broadcast.md): a record of a higher epoch in an origin's inventory clears the end, and so does a grant whose newest head is media. `stream takeover` exempts the encoder.

**Tests.** `TestStandbyTakesOverTheBroadcastAfterAnOperatorsEnd` and `TestForcedTakeoverRestartsAnEndedStream` in `internal/ingest/hlspush`.
