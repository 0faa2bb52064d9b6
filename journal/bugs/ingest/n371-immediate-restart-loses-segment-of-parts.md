# N371: an immediate restart lost a segment of parts

**Found by** an independent tester, which is a model, on real processes.

**Symptom.** A process of parts died just after its first segment, and the next started 125 ms later. That segment was lost, and the next process's first one got its entry and section.

**Cause.** A fix of [N298](n298-immediate-restart-section.md) made the segment wait for up to three target durations. The next process's parts replaced its own meanwhile.

**Fix.** The wait is removed. The segment is published again, but with the next section, which is N298.

**Test.** `TestImmediateRestartWithPartsLosesNoSegment`, which excuses only that section, in `internal/ingest/hlspush`.
