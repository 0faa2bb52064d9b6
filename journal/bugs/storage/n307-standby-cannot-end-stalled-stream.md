# N307: the standby could not end a stalled stream for 12 segment durations

**Found by** an independent tester, which is a model.

**Symptom.** Both encoders stopped, and the writer's publisher was lost. `stream end` on the standby got 409, although the runbook lets any publisher end a stalled stream.

**Cause.** A claim extends the writer's lease by the pause of the claimant's own encoder, up to ten segment durations, in case their common source resumes. That applied to the operator's end too.

**Fix.** For the 5 s of that command, the standby's claims state no pause. A writer that delivers still refuses them. The tester's script passes.

**Test.** `TestClaimForAnOperatorsEndDoesNotExtendTheWritersLease` in `internal/replication/writer`.
