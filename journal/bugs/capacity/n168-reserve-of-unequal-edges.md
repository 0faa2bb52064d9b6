# N168: the loss of a larger edge refused watching viewers

**Partly fixed.** It showed in [a trial of the reserve](row-w13-one-failure-in-a-full-network.md). Two edges without configured limits had links for 320 and 40 viewers. Joins filled them to 141 and 17.
When the larger one was killed, 9 watching viewers got 503, and there were 290 step-downs.

**Cause.** Without configured limits, the reserve assumed that all edges are equal.

**Fix.** An edge admits at most 1.25 times as many viewers as fit in the reserves that the others report. In two further runs the edges held 26 and 19 viewers, and 21 and 15, and nobody was refused or stalled.
Two equal edges held 89 viewers, against 92 before.

The first version read those reserves from the load reports. It did not apply if another zone had several edges, or if only some edges had a limit, and it caused [N188](n188-reserve-counted-in-other-viewers.md).
Each edge now reports its reserve to all others. An edge without a limit, beside another zone of two edges with `max_viewers: 10`, then admitted 25 of 100 viewers, and none was refused when it was killed.
Before, it admitted all 100, and 60 of them lost the stream.

**Cost.** A large edge beside a small one uses little of its capacity, also if the small one only has a low limit. A nearly idle edge underestimates its CPU. Beside an equal edge with 12 viewers, the reported room
corresponded to about 30% of an edge's capacity instead of 45%. Joins from `/join` fill the other edge and correct that. Limits of one kind on all edges turn the rule off.

**Open.** An edge without a limit and with under ten viewers has measured nothing, so no rule can know its size. Assuming that it is small would keep an edge beside an idle standby empty for good.
Clusters of over 64 edges do not report their reserves, which cover an edge of 18 times the others' size.

**Tests.** `TestLargeEdgeAdmitsOnlyWhatTheOthersCanTakeOver` and `TestLargeEdgeAdmitsOnlyWhatAnotherZoneCanTakeOver` in `internal/routing`. `TestLargeEdgeAdmitsOnlyWhatAnIdleEdgeCanTakeOver` shows the open part.
