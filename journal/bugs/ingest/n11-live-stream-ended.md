# N11: a live stream got `EXT-X-ENDLIST`

**Found by** independent testers, which are models.

**Symptom.** An HLS encoder was stopped after an RTMP encoder had replaced it, and the stream ended one grace period later. With 4 s segments and a grace period of 5 s, stopping the writer's encoder ended
the stream beside a live standby.

**Cause.** Any adapter could announce the end. Only the length of the grace period gave the standby time to take over, and the standby took every end for an operator's.

**Fix.** [The rule for ends](n7-end-outlives-broadcast.md). Only the [selected input](../storage/n13-second-protocol.md) ends the stream. The origins answer each report with the streams that other publishers' encoders supply, and an encoder's end waits while one does.

**Cost.** With a standby, a stream ends no sooner than about four segment durations after the standby's last segment.

**Tests.** `TestEncodersEndWaitsForAnotherPublishersEncoder` and `TestEncodersEndDoesNotApplyToTheStandby` in `internal/ingest/hlspush`. `TestSecondInputNeitherInterruptsNorEndsTheFirst` in `internal/publisher/sequencer`.
