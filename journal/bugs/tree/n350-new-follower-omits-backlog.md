# N350: a relay that began to follow during a takeover with a skip omitted the standby's backlog

**Found by** an independent tester, which is a model, first in a load run with 80 edges.

**Symptom.** The writer and one node of every tier hung, so the takeover [skipped MSNs](../storage/k1-msn-used-twice.md). Edges that got their first viewer 1.7 s into that outage never listed the standby's first two segments.

**Cause.** A relay takes as many records of the later epoch as it has [waited for](../storage/n133-healed-site-replays-outage.md). It counted that wait from its own first record, although the stream had stalled earlier.

**Fix.** For its first record, a relay counts from the record's `ingested_at`.

**Rejected by reading.** Without a clock, a new follower could take the whole limit of six records. It would then repeat up to five when a split network heals.

**Cost.** This compares the publisher's clock with the relay's, but only until the relay's next record. In that time, a relay whose clock is behind can still omit that much of a backlog,
and one whose clock is ahead can repeat that much at a healed split, up to five records.

**Test.** `TestRelayThatStartsDuringATakeoverGetsItsBacklog` in `internal/upstream`. The tester's reproduction passed twice, with four trials each.
