# N434: a restarted publisher can merge two runs, or repeat parts (open)

**Found by** an independent tester, which is a model, in the scenarios of [N433](n433-publisher-restart-at-overlap-start.md).

**Symptom.** Of 1,000 scenarios with timestamps, 6 still give segments the other run's section; not all were traced. With `run=ID` none does, but 16 repeat or reorder media. In the two that were traced, a segment's first parts are published again after a discontinuity.

Also untraced, of 1,000 each: with `run=ID`, one missing discontinuity and one stop; without timestamps, 12 wrong sections or keys and 2 silent losses.

**Cause.** The snapshot has no history. In the traced case, the newer run's first playlist and then the older run's arrive, and both count from 0, so the second looks like a burst of the same run. Only the first run to be heard is compared with the spool.

**Fix.** None. The snapshot would have to keep each run's history, which would also end [N435](n435-restart-in-overlap-is-refused.md).

**Tests.** `TestRunsThatARestartedPublisherHearsTogetherKeepTheirSections` and `TestPublisherRestartInAnOverlapRepeatsNoPart` in `internal/ingest/hlspush` are expected to fail.
