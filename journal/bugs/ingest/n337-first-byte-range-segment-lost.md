# N337: a restarted encoder of byte-range parts lost its first segment

**Found by** a fixer, which is a model, while fixing N297. A scripted encoder showed it on real processes.

**Symptom.** After a plain restart, the first segment was not published, and the following ones waited 3 s for it. `problems` said that it had not been uploaded.

**Cause.** The first body after a restart waits until 200 ms after its completion. A byte range always had the current time as its completion, so the wait never ended.

**Fix.** A range of a complete upload has that upload's completion time.

**Test.** `TestRestartedEncoderOfByteRangesKeepsItsFirstSegment` in `internal/ingest/hlspush`.
