# N239: after an ended broadcast, the next one waited for the previous writer

**Found by** `TestPromisesHoldOverRandomBroadcasts` with seed 1.

**Symptom.** With 6 s segments, a broadcast started 15 s after the end of the previous one, on the other publisher. Its first segment was published 6 s after its upload, and a join in between got the ended broadcast.

**Cause.** A claimant whose own encoder has just resumed from a pause of under a minute gives the writer that much longer, because the two may share a source. That applied to a writer that had ended the stream too.

**Fix.** An origin whose newest record of each rendition is the writer's end grants no such time. The same seed then showed that a broadcast with 0.5 s segments inherited the 6 s period of its predecessor, so that a takeover was over 6 s late. The first segment after an end now starts a new measurement.

**Cost.** The other publisher still waits for two segment durations after the writer's last segment.

**Test.** `TestNextBroadcastDoesNotWaitForAWriterThatHasEnded` and `TestNextBroadcastHasItsOwnPeriod` in `internal/replication/lease`.
