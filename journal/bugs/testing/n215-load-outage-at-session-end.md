# N215: `load` blamed the relay for a session that ended in an encoder outage

**Found by** an independent tester, which is a model.

**Symptom.** With `--session-duration 10s` and an encoder that paused for 6 s, `load` reported P6 as broken.

**Cause.** Only the late segment shows an outage, and a viewer waited for it only at the end of the run.

**Fix.** A viewer that is stalled when its session ends, and lacks no listed segment, stays until the next segment, the end of the stream or a failed request.

**Cost.** Fewer viewers are replaced during an outage.

**Test.** `TestStallAtTheEndOfASessionIsJudgedByWhatFollows` in `internal/loadgen/viewer`, in which a frozen relay still breaks P6. The tester's reproduction passes.
