# N250: an edge admitted 1.25 times what a configured reserve could take over

**Found by** an independent tester, a model. It was a gap in the fix of [N168](n168-reserve-of-unequal-edges.md) for limits on only some edges.

**Symptom.** One edge had `max_viewers: 40`, and the other no limit. That one admitted 50 viewers, and 10 got `503 reserve-full` when it crashed.

**Cause.** The factor of 1.25 relies on the slack above a measured reserve. A configured limit has none.

**Fix.** An edge applies the factor itself, and only to what it has measured. Beside edges with limits, an edge without one therefore admits a fifth fewer viewers.

**Tests.** The case `OnlyOneHasLimit` of `TestLargeEdgeAdmitsOnlyWhatTheOthersCanTakeOver` in `internal/routing`, and `TestEdgeWithoutALimitAdmitsAndReportsWhatLimitedEdgesCanTakeOver` in `internal/delivery`.
