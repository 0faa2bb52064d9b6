# N23: upward switches used up the reserve

**Found by** an independent tester, a model. On three edges with `max_bandwidth`, viewers started with the lowest variant and switched up as far as they could.
One edge was killed, and about 90% of its viewers got `503 reserve-full` even for the lowest variant.

**Cause.** A switch had the same limit as a viewer from a failed edge. With a measured capacity it could fill 80%, whatever the reserve.
The test below confirmed that second case, which had only been read from the code.

**Fix.** A switch must leave the same reserve free as a join, under both kinds of limit. An edge without other edges is unchanged.

**Cost.** In a zone of fewer than nine edges, switches stop earlier: at 45% of the measured capacity with two edges, and at 60% with three.
With `max_bandwidth` they stop at that limit.

**Test.** `TestSwitchesLeaveTheReserveForAFailedEdge` in `internal/session`.
