# K5: a playlist moved back after a relay's restart, or at a player's backup edge

**Found in** the project's own guarantees, and reproduced by an independent tester, which is a model.

**Symptoms.** An edge restarted while its parent and fallback were down and its third parent had just been cut off. In another run an edge crashed while its backup had just been cut off.
In both, a polling viewer's playlist ended one segment earlier than before.

**Cause.** A node notices only after about 2 s that it has been cut off. Until then it and its children take its last announcement for current.

**Fix.**

- A relay below another relay that starts without one of its two best-ranked parents lists a rendition only after news of a later record or part. Without news it waits until 3 s after its start, by which time a cut-off parent
  has said so, and then for another 3 s if it [lacks an origin](n92-cut-off-zone-serves-stale-playlist.md).
- For a session that arrives or returns without a redirect and does not block, the edge pings its watched nodes. The answer follows their announcements, and the request then waits for what those name.
  Waiting for the next heartbeat instead would have added up to 500 ms to every failover.

**Cost.** Such a restart lists up to one segment later. Such a first reload takes one more round trip to a parent.

**Not covered.** A relay whose reachable parents all stay cut off, while no edge reaches an origin, lists what it can get. A CDN may answer from its cache.

**Tests.** `TestRestartedRelayWithoutItsUsualWatchesWaitsForNews` and `TestLiveEdgeIsKnownOnlyAfterAParentHasAnswered` in `internal/upstream`; `TestPlaylistDoesNotMoveBackAtALaggingBackup` and
`TestPlaylistDoesNotMoveBackWhenAViewerReturnsToItsEdge` in `internal/delivery`.
