# N137: an edge with an older file sent joins to a dead edge whose zone had changed

**Found by** an independent tester, a model. All nodes but one edge reloaded a file that moved another edge to a new zone, renamed its zone, or deleted it as its zone's last edge. That edge was then killed.
45 s later, 8 of 20 joins for its zone went to it after the move, and all 20 in the other cases.

**Cause.** A summary gives an edge that it does not know the status of the majority, and [only edges missing from the whole file](n56-older-cluster-file.md) were listed as down.
For a zone that the parents no longer had, the last summary stayed for good, as it must while the origins are down.

**Fix.** An edge already reported its zone beside its URL. If a node's file gives another zone, the node counts that edge as down, and lists it as down in the summary of the reported zone.
Each parent also lists its zones once a second, in the new watch topic `zone-list`. A child declares the edges of an omitted zone down once their reports have stopped, and passes that on as an ordinary summary.

**Cost.** Two bytes for each zone and second on every watch. While two files differ in an edge's zone, it gets no redirects from edges with the other file.
The previous release ignores the topic, so the check of whole zones begins when the parents are upgraded.

**Test.** `TestEdgeWithThePreviousFileCountsADeadEdgeOfAChangedZoneAsDown` in `internal/node`.

**Upgrade.** Three edges in two zones, two regionals, a shield and two origins were upgraded in that order from ea79850 under a live JWT stream. After each step all 24 joins through `/join` reached their zone,
their backup playlists answered, and every edge refused a revoked subject.
