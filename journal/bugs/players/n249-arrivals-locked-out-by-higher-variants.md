# N249: arrivals with a high variant locked out the remaining viewers of a failed edge

**Found by** an independent tester, a model, as a remainder of [N208](../capacity/n208-gap-moves-viewers-into-the-reserve.md).

**Symptom.** A gap moved the viewers of two full edges to the higher variant, and one edge crashed. The first 13 arrivals took the whole reserve, and 10 of 24 got `503 reserve-full` until the run ended.

**Cause.** A viewer who fits on no edge is admitted with the lowest rendition if all sessions would fit at theirs. That held only for measured capacities, because nothing stepped sessions down under `max_bandwidth`.

**Fix.** Each claim records what a step down would save. The last resort counts that under `max_bandwidth` too, and the next sessions to reload step down until the limit holds again.
The tester's scripts then locked out nobody. It also fixes the effect of [N263](../capacity/n263-switches-exceed-the-others-reserves.md).

**Cost.** The limit is exceeded until those reloads. The sessions that step down are the first to reload, and need not be arrivals.

**Test.** `TestViewersStepDownForAnArrivalThatFitsOnlyAtTheLowestRenditions` in `internal/delivery`.
