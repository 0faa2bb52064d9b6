# N302: an ended encoder with numbers from the clock was published again after an outage of its publisher

A limit of the fix of [N7](n7-end-outlives-broadcast.md).

**Found by** an independent tester, which is a model.

**Symptom.** An HLS encoder whose first number was the Unix time ran on after `stream end`. Its publisher was down for 15 s, and then withdrew `EXT-X-ENDLIST`.

**Cause.** Such numbers do not show an encoder's age, so it was dated from its oldest listed segment. After an outage longer than the playlist, it counted as new.

**Fix.** The snapshot records whether the encoder was live (`encoder_live`, which older programs ignore). If it was, the outage lasted at most 10 minutes, and the first playlist has its previous length,
the predicted numbers and no discontinuity, the encoder counts as the same one.

**Cost.** With 1 s segments, an encoder that restarted early in such an outage sends the same playlists. Its media is discarded and reported until it restarts again or `stream takeover` is run.

**Still open.** After a longer outage, or a second restart of the publisher before any upload, the stream starts again. No playlist tells the two encoders apart, and to discard the next broadcast would be worse.

**Test.** `TestOperatorsEndAppliesToAnEncoderWithClockNumbersAfterAnOutage` in `internal/ingest/hlspush`. The tester's reproduction passes for the writer and the standby.
`TestEndedEncoderWithClockNumbersStaysEndedAfterALongOutage` is an expected failure.
