# N208: one lost upload moved a full edge's viewers into the reserve for good

**Found by** an independent tester, a model. It was a regression of the fix of [N174](../players/n174-full-edge-refuses-replacement.md).

**Symptom.** Two edges at `max_bandwidth` had 24 viewers of the lowest variant each. One upload of that variant was lost, and the viewers of one edge continued with a variant of twice the rate, where they stayed.
When the other edge crashed 25 s later, 19 of its viewers got `503 reserve-full`.

**Cause.** The lowest variant that a player can play is admitted without a check. Nothing took that capacity back when a lower one returned.

**Fix.** A session records what it has added in that way beyond the limit for switches. While it could play a lower variant, arriving viewers may take that amount. Once they have, the session steps down at its next reload.

**Rejected.** Stepping down as soon as the lower variant returns is simpler. But a JavaScript player avoids a variant that has just answered 410, so it could end without any failure of an edge. That was not tried with players.

**Cost.** Between the arrivals and those reloads, the reservations exceed the reserve by up to the amount that was taken. During the gaps themselves, the amount is not available.

**Test.** `TestViewerWhomAGapMovedIntoTheReserveYieldsToArrivals` in `internal/delivery`.
