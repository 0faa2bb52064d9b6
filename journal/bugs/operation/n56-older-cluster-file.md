# N56: an edge with an older cluster file sent joins to a removed or replaced edge

**Found by** an independent tester, a model. One edge kept the previous file. After another was disabled and stopped, over 45 of 50 joins went to the stopped edge. After one was replaced under a new `url`, all 50 went to the old address.

**Cause.** Parents dropped the records of edges that their file did not enable, so the last healthy record stayed for good. A record named an edge only by the hash of its name. In other zones, a summary gives an edge that it does not know the status of the majority.

**Fix.** [Disabled edges stay in the exchange](n55-disabled-edge.md). Each edge reports a hash of its URL in a new watch topic, `urls`, and counts as down for an edge whose file differs.
An edge that the digests of its zone omit is declared down, and a summary lists each edge as down that has reported a URL and is missing from the file.

**Rejected.** Listing every edge in each summary would make an edge's traffic grow with the whole network. A hash within the load record would not pass through parents of the previous release.

**Cost.** 18 bytes for each edge on every new watch, and a zone's list again when one of its edges starts. The previous release ignores the topic, so the URL check begins when the parents are upgraded.
While two files differ in an edge's `url`, it gets no redirects from edges with the other file, even if both addresses work.

**Test.** `TestEdgeWithThePreviousFileCountsARemovedOrMovedEdgeAsDown` in `internal/node`.

**Upgrade.** Three edges, two regionals and two origins were upgraded in that order from ea79850 under 20 viewers. After each step all 24 joins through `/join` succeeded, redirects continued, and every viewer was playing.
