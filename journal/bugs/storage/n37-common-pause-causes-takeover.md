# N37: a pause of the common source caused a takeover

**Found by** an independent tester (a model), with real processes.

**Symptom.** Both encoders paused for the same 5 s. The standby resumed 0.2 s earlier, and took over.

**Cause.** A claim says how long the standby's own segment was overdue, as the least value of all renditions. The first segment after the pause restarted every rendition's meter,
so the others showed nothing until their own segments arrived. The value was also limited to ten segment durations, so any longer pause ended in a takeover.

**Fix.** A restarted meter keeps the time since its last segment. The limit does not apply to a source that has just resumed from a pause of up to a minute. A longer one counts as another broadcast.

**Cost.** If only the standby's encoder returns from a common pause of 10 to 60 s, it takes over up to two segment durations later.

**Test.** `TestClaimBetweenTheRenditionsOfAResumedSourceWaitsForTheWriter` in `internal/replication/lease`.
