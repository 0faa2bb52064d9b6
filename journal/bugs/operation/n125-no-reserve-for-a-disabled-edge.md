# N125: no reserve was kept for the viewers of a disabled edge

**Found by** an independent tester, a model. Two edges with `max_viewers: 20` were full. One was disabled and then killed or drained, as the runbook's removal does. 15 of its 20 viewers got `503 reserve-full`.

**Cause.** The reserve was computed from the enabled edges alone, although a disabled edge keeps its viewers until it stops.

**Fix.** A disabled edge counts as one that can fail, and not as one that holds a reserve. The enabled edges of its zone cover it, or the nearest ones if there are none. With `reserve: zone` it counts in its zone's size.

**Rejected.** Dropping the reserve when the disabled edge stops. That is when its viewers need it.

**Cost.** The reserve stays until the edge's line is deleted, as for any stopped edge. With a measured capacity, the only enabled edge beside a disabled one admits joins up to 45% instead of 73%.

**Test.** `TestReservesOfTheEnabledEdgesCoverDisabledEdges` in `internal/node`, a property test over zones, sizes and both kinds of reserve.
