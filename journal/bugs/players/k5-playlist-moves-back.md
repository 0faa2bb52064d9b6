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

**What remains in the guarantees.** The redirect to a CDN is [fixed too](row-w7-playlist-at-backup-or-cdn.md).

| Case | Why it stays |
|---|---|
| Every parent that a restarted relay can reach stays cut off, and no edge reaches an origin | It takes several failures in one tier |
| The writer fails with every holder of an unsaved segment in the two upper tiers | No reachable node above has the segment or knows of it, so nothing tells this from an outage of the encoder. The only alternative is to list nothing during every such outage. A standby ends it with its takeover |
| A node is more than 30 segments behind | Its numbers jump forward, and so still increase |

**Tests.** `TestRestartedRelayWithoutItsUsualWatchesWaitsForNews` and `TestLiveEdgeIsKnownOnlyAfterAParentHasAnswered` in `internal/upstream`; `TestPlaylistDoesNotMoveBackAtALaggingBackup` and
`TestPlaylistDoesNotMoveBackWhenAViewerReturnsToItsEdge` in `internal/delivery`.
