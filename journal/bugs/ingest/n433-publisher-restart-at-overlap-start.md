# N433: a publisher's restart near the start of an overlap gave a run the other's section

**Found by** an independent tester, which is a model, which added a restart of the publisher to each overlap of `TestRunModel`.

**Symptom.** With no lost upload, 10 of 500 scenarios with timestamps had a wrong section. With `run=ID`, the newer run was refused if the publisher restarted between its section and its first segment.

**Cause.** The snapshot took the older run for stopped until it had listed a segment after the newer began. A run that the restarted publisher heard second inherited the other's section, as if it had sent none.
Only the first run to be heard could adopt a stored file that no segment had used.

**Fix.** A superseded run counts as running until it is overdue. A run that began before the publisher's first listing gets a stored file only if the snapshot has no other bytes under that path. A run with an identifier adopts its unused files.

**Cost.** If an encoder without `run=ID` is killed and replaced at once by one with another section, and the publisher stops within about 3 s of that, the section is refused. The same uploads come from an overlap.

**Tests.** `TestPublisherRestartAtTheStartOfAnOverlapGivesNoRunAnotherSection` and `TestRunWithAnIdentifierKeepsItsUnusedSectionThroughAPublisherRestart` in `internal/ingest/hlspush`. [N434](n434-restarted-publisher-merges-runs.md) remains.
