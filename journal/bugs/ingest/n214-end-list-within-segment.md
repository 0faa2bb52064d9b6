# N214: after `EXT-X-ENDLIST` within a segment, that segment waited for the grace period

**Found by** an independent tester, which is a model.

**Symptom.** An HLS encoder with parts ended within a segment. Viewers of whole segments got that segment 60 s after viewers of parts, and `load` reported P5 as broken.

**Cause.** Only the next segment or the end record closed an open segment, and the end waits for `ingest.end_grace_period`.

**Fix.** The HLS adapter closes it with an empty last part 200 ms after the tag. While a listed part has not arrived, it waits for up to 1.5 target durations, at most 3 s.
The adapter does so, and not the sequencer, because only it knows whether the tag has overtaken an upload. There is no cost.

**Tests.** `TestEndListWithinASegmentClosesItBeforeTheGracePeriod` and `TestEncoderThatRestartsAfterAnEndListWithinASegmentContinuesTheStream` in `internal/ingest/hlspush`.
The tester's reproduction passes with both grace periods. So does `load` with separate audio across such an end that a restart after 8 s or a standby follows.
