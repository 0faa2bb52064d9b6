# K22: held requests of watching viewers get 503 when parents are slow

**Found in** [the promise check's seed 13011](promise-traces.md). It is still open.

**Symptom.** The checker paused for 0.9 s on a starved machine. One edge then answered five held preload hints with `503 isolated`.

**Cause,** from the code and a unit test; the seed was not replayed. While a stream lags, `waitForSegment` refuses a held request if the session has a backup and another edge reports room. That is deliberate:
a player that waits for a hint follows no redirect of its reload, and parts are never redirected. If the lag is brief or common to all edges, the error gains nothing.

**Options,** none of which was built, for lack of time.

- Holding the request would leave the viewers of parts on an edge whose link has really failed, until it is isolated.
- The edge could first [ask the backup](n92-cut-off-zone-serves-stale-playlist.md) whether it serves the stream in time. That adds a handshake to a move for which such a viewer has under a second.

**Test.** `TestHeldPreloadHintSurvivesABriefLagOfTheParents` in `internal/delivery` is expected to fail.
