# Lead: a forced takeover without an encoder was discarded

**Found by** `TestOriginsCloseTheOpenSegmentWithoutSendingItToTheStandby`, which failed in 45 of 150 runs on busy cores.

**Symptom.** The takeover timed out, although the origins had granted it and fenced the writer.

**Cause.** A publisher with no spool and no encoder counted the stream as idle as soon as its forced claim had been granted. The next tick discarded it, before the origins had
[closed the open segments](n103-open-segments-transferred-twice.md). A closure that timed out was not followed by another claim either.

**Fix.** A grant restarts the idle time, and a closure that times out counts as demand.

**Test.** `TestForcedTakeoverWithoutAnEncoderOutlastsItsClosure` in `internal/replication/writer`.
