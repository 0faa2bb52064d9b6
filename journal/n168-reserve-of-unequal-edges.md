# N168: the loss of a larger edge refused watching viewers

**Partly fixed.** It showed in [a trial of the reserve](row-w13-one-failure-in-a-full-network.md). Two edges without configured limits had links for 320 and 40 viewers. Joins filled them to 141 and 17.
When the larger one was killed, 9 watching viewers got 503, and there were 290 step-downs.

**Cause.** Without configured limits, the reserve assumed that all edges are equal.

**Fix.** An edge admits at most 1.25 times as many viewers as fit in the reserves that the others report. In two further runs the edges held 26 and 19 viewers, and 21 and 15, and nobody was refused or stalled.
Two equal edges held 89 viewers, against 92 before.

**Cost.** A large edge beside a small one uses little of its capacity. The limit counts viewers, and a nearly idle edge underestimates its CPU. Beside an equal edge with 12 viewers, the reported room
corresponds to about 30% of an edge's capacity instead of 45%. Joins from `/join` fill the other edge and correct that. A configured limit on any edge turns the rule off.

**Open.** The rule does not apply if another zone has several edges, because its summary does not tell whether each has measured itself. Nor does it if only some edges have a limit.
An edge with under ten viewers has measured nothing, so no rule can know its size.

**Tests.** `TestLargeEdgeAdmitsOnlyWhatTheOthersCanTakeOver` in `internal/routing`. `TestLargeEdgeAdmitsOnlyWhatAnotherZoneCanTakeOver` shows the open part.
