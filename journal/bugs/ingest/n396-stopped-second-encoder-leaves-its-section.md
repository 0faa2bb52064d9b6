# N396: a second encoder's `EXT-X-ENDLIST` leaves its section on the first one's segments

**Found by** an independent tester, which is a model, on real processes. It is the effect of [N14](n14-overlapping-encoders.md), with numbers from the clock.

**Symptom.** A second fMP4 encoder lists one segment, and stops with `EXT-X-ENDLIST` while both are at the same number. All later segments of the first have the second one's initialization section. The report says only that a restarted encoder did not send its section.

**Cause.** `findRival` skips the last playlist, because it has one entry, so it ends the first encoder's history. `applyListing` takes that encoder's next playlist for a new process, which gets the stored section.

**Fix.** None was attempted. A change of `findRival` had just caused [N395](n395-delayed-overlap-keeps-other-section.md), and no time remained to test another. Restart the first encoder, or give each process its own section name.

**Test.** `TestStoppedSecondEncoderLeavesNoSection` in `internal/ingest/hlspush` is expected to fail.

**Later.** [The run model](../../design/ingest/run-model.md) has ended this, or made it a reported refusal. The text above describes the code before it.
