# N188: an edge with room refused joins of a small stream

**Found by** independent testers, which are models. It was a regression of the fix of [N168](n168-reserve-of-unequal-edges.md).

**Symptom.** Two equal edges had no limits. Twelve viewers of one played a large stream, and 2,500 of a small one joined at the other's own URL. It admitted 814 and 998 of them, with a reported headroom above 11,000.

**Cause.** An edge admitted only as many viewers as fit in the others' reserves, but those counted viewers of the other edges' mean bitrate. In the reverse case the rule admitted too many.

**Fix.** An edge reports its reserve as a viewer count, a byte rate and a rate of CPU work, beside its URL. Each edge divides those by the mean demand of its own viewers, and `segrelay_join_headroom` shows the result.
The tester's script then admitted all 2,500. In the reverse case on equal edges, all 600 viewers of 6 Mbit/s were admitted beside twelve of a small stream.

**Cost.** A record for each change of 5% in an edge's reserve, sent to every node, in clusters of up to 64 edges. A reserve is now the share above the edge's own join limit, even if the rule keeps that edge emptier.
Two large edges beside a small one therefore admit less than they could take over from each other: 37% of their capacity instead of 45%, by calculation.

**Upgrade.** Three edges, a regional, a shield and two origins were upgraded in that order from ea79850 under a live stream. After each step all joins through `/join` were answered. The rule applies once all of them are upgraded.

**Tests.** `TestEdgeAdmitsLightViewersBesideAnEqualEdgeWithHeavyOnes` and `TestEdgeLimitsHeavyViewersBesideASmallEdgeWithLightOnes` in `internal/routing`, `TestReserveIsWhatArrivalsMayAddToTheJoinLimit` in `internal/admission`,
and `TestEdgeWithoutALimitAdmitsAndReportsWhatLimitedEdgesCanTakeOver` in `internal/delivery`.
