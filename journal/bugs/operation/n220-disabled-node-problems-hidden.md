# N220: `status` hid the problems of a disabled edge that still ran

**Found by** an independent tester, which is a model.

**Symptom.** A JWT secret was replaced, and the reload of a disabled edge failed. That edge admitted joins with the removed secret, and `status` had no problem.

**Cause.** `findProblems` skipped every disabled node.

**Fix.** A disabled edge that reports and is not draining has the problems of any other node, except `refusing joins`. Its health stays `disabled`.
A first version covered all tiers. It warned of a disabled regional that was on a fallback, whose children leave it anyway, and so failed a test in `test/operations`.

**Cost.** `status --check` fails for a critical problem of such an edge until it is stopped.

**Test.** `TestRunningDisabledEdgeReportsItsProblems` in `internal/status`. The tester's reproduction passes.
