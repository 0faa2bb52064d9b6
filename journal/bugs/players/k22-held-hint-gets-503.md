# K22: held requests of watching viewers got 503 when parents were slow

**Found in** [the promise check's seed 13011](../../design/testing/promise-traces.md).

**Symptom.** The checker paused for 0.9 s on a starved machine. One edge then answered five held preload hints with `503 isolated`.

**Cause,** from the code and a unit test; the seed was not replayed. While a stream lagged, `waitForSegment` refused a held request if the session had a backup and any edge reported room. A player that waits
for a hint follows no redirect of its reload, so only an error moves it. But the reports travel through the same late parents, and if the lag is common, the backup refuses the player too.

**Fix.** The edge first asks the session's other edge, with the signed call `lag/`, whether its playlist ends any later. It holds the request while the answer is no, and asks again every 0.1 s.
All requests for a rendition share one call. Without an answer in 0.2 s it refuses as before, because its own link may have failed. Earlier releases answer 404, which counts the same.

**Rejected.** Always holding the request would leave the viewers of parts on a failed edge until it is isolated. Comparing states instead of playlists fails when both edges notice the lag at different times.

**Cost.** The move off an edge that really lags takes one call longer, and at most 0.2 s, or 0.6 s [with handshakes](n230-hint-refused-for-a-dead-backup.md).

**Tests.** `TestHeldPreloadHintSurvivesABriefLagOfTheParents`, `TestHeldPreloadHintEndsOnceTheOtherEdgeIsAhead` and `TestHeldPreloadHintEndsIfTheOtherEdgeIsUnreachable` in `internal/delivery`.
