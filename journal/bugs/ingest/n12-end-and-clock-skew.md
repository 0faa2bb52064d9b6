# N12: with clock skew, a normal end suppressed the next broadcast

**Found by** independent testers, which are models.

**Symptom.** A publisher whose clock was 5 minutes ahead ended a broadcast. After a restart of the nodes, another publisher discarded the next one.

**Cause.** Every end applied to the runs that began before its time, and the restarted origins could not convert that time.

**Fix.** [The rule for ends](n7-end-outlives-broadcast.md): an encoder's end discards nothing. An operator's end whose time lies in the publisher's future applies only to an encoder that the snapshot names.

**Limit.** If no origin knows the clock of an operator's end, and the skew happens to place it between the new encoder's start and the grant, that encoder's media is discarded, with a report.
Ignoring all such ends would let a standby that was down during the end revive the stream with equal clocks.

**Tests.** `TestEndOnAnUnknownClockDoesNotApplyToTheNextBroadcast` in `internal/ingest/hlspush`.
