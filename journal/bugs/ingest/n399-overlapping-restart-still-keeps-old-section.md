# N399: an overlapping restart can still give all segments the old process's section

**Found by** an independent tester, which is a model, on real processes. It is what remains of [N382](n382-overlapping-restart-keeps-old-section.md).

**Symptom.** As in N382, but the old process's last playlist starts at the new one's first number. All later segments have the old initialization section. It showed in 5 of 4,934 replacements in the model, and in 1 of about 165 with ffmpeg.

**Cause.** The old process's short last segment goes to the new one's history and ends it, and the new one's playlists then extend the old history. `startsAfter` cannot tell the two apart, because both playlists start at one number.

**Fix.** None was attempted, because no time remained to test one, and the first fix of N382 had caused [N395](n395-delayed-overlap-keeps-other-section.md). Give each encoder process its own section name, or stop the old one first.

**Test.** `TestSuccessorKeepsItsSectionIfTheLastPlaylistStartsAtItsFirstNumber` in `internal/ingest/hlspush` is expected to fail.

**Later.** [The run model](../../design/ingest/run-model.md) has ended this, or made it a reported refusal. The text above describes the code before it.
