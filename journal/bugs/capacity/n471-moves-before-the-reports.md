# N471: viewers were passed around when all edges slowed down

**Fixed.** It came with [arrival-rates](../../design/capacity/arrival-rates.md#what-went), and was never released.

**Cause.** An edge is late before the reports show that the others are too. Edges that have stepped their viewers down also report being on time after 5 s, and aborts ignored the share of slow edges.

**Fix.** An edge moves or aborts nothing until two exchanges of reports have passed since it was last on time, as in `cf66230`, but it holds no request for that.
A session that has moved once stays for 30 s after over a quarter of the other edges were slow.

Each row is one run of the CPU's case of `TestViewersAreNotPassedAroundWhenAllEdgesSlowDown`, on six cores. The test sizes its audience by the machine's speed.

| Rule | Viewers | Moved | Most moves of a viewer | Stalls |
|---|---|---|---|---|
| The wait only before a second move | 1,080 | 138, which fails | 1 | 515 |
| **The wait before every move** | 960 | 1 | 1 | 169 |
| | 1,200 | 19 | 1 | 594 |

**The stalls are not fixed,** and remain in [K18](k18-lost-capacity.md). An earlier run of `cf66230` had 33, and was not repeated beside these. One possible cause, not tested, is that an edge waits for a lag of 1 s before
step-downs if it has a reserve, although it may move nobody.

**Cost.** A single slow edge begins its moves up to 0.5 s after its first sign of slowness. In the fleet simulation no such case gained a stall, and the p99 delay rose by up to 90 ms.
With real processes, `TestViewersLeaveASlowEdgeDuringASurge` had no stall at a steady loss of 50 or 75% of the CPU, in one run each. **The second failed,** with a p99.9 delay of 2.02 times the healthy one
against a limit of 2. It had also failed once without the wait, with 3 times.

**Test.** `TestMovesWaitForReportsAndSecondOnesOutlastACommonSlowdown` in `internal/routing`.
