# N430: a pull ended or discarded a second broadcast with higher numbers

**Found by** an independent tester, which is a model, with ffmpeg on real processes. It came with [the run model](../../design/ingest/run-model.md), and was in no release.

**Symptom.** A pulled encoder restarts with numbers from the clock, or appends to its playlist after `EXT-X-ENDLIST`. After `stream end`, all of its segments were discarded. Without that command, the stream
ended when the grace period of the earlier tag expired, although segments kept arriving. A false report named expired segments.

**Cause.** The pull starts a run only where numbers go back or conflict. `hlspush` had detected the other restarts in the local playlist, which the typed segments replaced. The history then kept `isEnded` for good.

**Fix.** A playlist that has none of the known segments starts a run if it follows `EXT-X-ENDLIST`, or has shrunk to the length of an encoder's first. One that grows after the tag starts a history at its first new segment.

**Test.** `TestPullPublishesASecondBroadcastWithHigherNumbers` in `internal/ingest/hlspull`. All six cases failed before.
