# N388: a new pull's renditions start on both sides of a discontinuity

**Found by** an independent tester, which is a model, on real processes with a scripted HLS server. It has the symptom of [N351](n351-discarded-start-splits-discontinuity-sequences.md). The cause predates the fix of [N328](n328-pull-keeps-rotated-key.md),
whose longer wait adds a trigger.

**Symptom.** The video started at a discontinuity with number 0. A trailing rendition started up to four segments earlier, and had number 1 from there on, without a report.
It took subtitles that trailed by 2.5 s, or a key rotation just before the discontinuity and audio that trailed by 0.5 s.

**Cause.** The followers share only `hasRestart`. In `awaitsRestart`, each counts its own playlists and decides alone whether it starts at the discontinuity.

**Fix.** None was attempted; the followers would have to agree on one position. The shorter wait gave the second trigger wrong keys without a report, and does not avoid the first.

**Test.** `TestRenditionsThatStartOnBothSidesOfADiscontinuityGetEqualSequenceNumbers` in `internal/ingest/hlspull` is expected to fail. It has the first trigger.

**Later.** [The run model](../../design/ingest/run-model.md) has ended this, or made it a reported refusal. The text above describes the code before it.
