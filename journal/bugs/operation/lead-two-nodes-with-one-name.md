# Lead: the status did not notice two running nodes with one name

**Found by** an independent tester, a model. Reproduced with real processes: a second edge ran with the name and bundle of the first, as when a replaced machine stays on, and `segrelay status` did not mention it.

**Cause.** Every tier keeps only the newest summary of each name.

**Fix.** A summary carries its process's start time. A node that merges the summaries of two processes marks the result if each had started over 3 s before the other's report, which it computes from durations alone. The status shows that as a critical problem.
With real processes it appeared within 9 s, was gone 6 s after the second edge stopped, and did not appear after restarts of an edge, a regional and an origin.

**Cost.** About 50 bytes in each summary. The previous release ignores and drops the two fields, so the check begins once the nodes above are upgraded. The cluster only reports the condition.

**Upgrade.** The [live upgrade](n137-dead-edge-of-a-changed-zone.md) from ea79850 was repeated with this change, with the same result.

**Test.** `TestTwoProcessesWithOneNameAreAProblem` in `internal/status`.
