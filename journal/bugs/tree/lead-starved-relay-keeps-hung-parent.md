# Lead: a relay that lacked CPU time kept a hung parent

**Found by** a model's reading of the architecture page. Reproduced and fixed.

**Symptom.** An edge ran for 100 ms of every 350 ms, and its regional was starved and then hung. The edge left it only after 22 s, although its fallback was idle.
Scripted viewers with a backup edge moved there after a reload timed out, at most 4.3 s behind.

**Cause.** The node's own lateness raised the overload margin to 7 s, on a clock that already omits the time in which the node does not run.

**Fix.** While one watched node has CPU time and at most one lacks it, the margin is at most 1 s. In the same run the deadline was 1.25 s instead of 7.2 s.

**Cost.** A starved relay with an idle fallback may fail over more often. The collapse of [a whole starved tree](../../design/tree/overload.md) was not measured again.

**Test.** `TestStarvedNodeLeavesAStarvedParentForATimelyFallback` in `internal/failover`.
