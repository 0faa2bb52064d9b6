# N10: a normal end gave no `EXT-X-ENDLIST`

**Found by** independent testers, which are models.

**Symptom.** When both encoders ended within seconds of each other, five of six streams never ended. Neither did one whose publisher was paused across the end of the grace period.

**Cause.** The standby claimed the stream for its own end, published nothing, and so fenced the writer. An end was due for only 5 s, and was forgotten once sealed.

**Fix.** [The rule for ends](n7-end-outlives-broadcast.md): a publisher that sees another's newer record makes no claim for its end. An end stays due until an origin holds it. A new writer completes an end that reached only some renditions.
`stream end` now succeeds only when an origin holds the end.

**Limit.** If the last writer is lost for good during the grace period, the stream needs `stream end` on another publisher.

**Tests.** `TestOnlyTheLastWriterClaimsForAnEncodersEnd`, `TestEndStaysDueUntilAnOriginHoldsIt` and `TestStandbyCompletesAnInterruptedEnd` in `internal/ingest/hlspush`.
