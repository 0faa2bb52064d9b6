# N345: an origin whose link has twice the stream's rate never catches up (open)

**Found by** an independent tester, which is a model.

**Symptom.** Such an origin was cut off for 12 s. It stayed 13 to 14 segments behind, and ready. When the other origin was killed 40 s later, the edges listed nothing for 8 s.

**Cause.** Every missing segment crosses the link twice. The writer uploads its spool oldest first, and the origin copies the same segments from its peer.

**Failed attempt.** The writer uploaded the newest missing segment first while the other origin held the older ones durably, so that the two worked from opposite ends.
With real processes, the origin caught up in 25 s, and the next segment came 0.8 s after the kill. But 10 schedules of `test/simulation` with a slow recovery broke the invariant
that a recovering origin denies no saved segment that its peer holds. An origin that cannot copy from its peer also skips a hole after a timeout, so the writer's order matters for more than speed.

A fix needs the origin to tell the writer which records it is copying, which changes the protocol. That was not tried.

**Test.** `TestLaggingOriginReceivesEachMissingSegmentOnce` in `internal/replication/writer` is an expected failure.

**Readiness.** An origin that stays three segments behind a running peer for 1 s now fails `/readyz` (`TestOriginThatIsThreeSegmentsBehindItsPeerReportsItsLag`), so nobody is told that the other may be stopped. The double transfer remains.
