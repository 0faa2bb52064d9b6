# N259: an overlapping fMP4 restart gave one variant gaps

**Found by** an independent tester, which is a model.

**Symptom.** A second ffmpeg started under the same names. In 1 of 5 runs, one variant lacked a segment whose upload had completed.

**Cause.** ffmpeg keeps its section's upload open for one segment. The first encoder's entry waited for it, and was dropped when the second listed a segment.

**Fix.** That entry now gets its own encoder's section.

**Still open.** If the second encoder's first playlists arrive between two variants' uploads of one segment, that segment precedes the apparent restart in one variant and follows it in the other, and each gets a gap.
Avoiding it means delaying every restart by a segment, until the first encoder is overdue, which was not tried.

**Test.** `TestSegmentThatWaitsForASecondEncodersSectionIsPublished` in `internal/ingest/hlspush`. The expected failure is `TestSecondEncoderBetweenTwoVariantsOfTheFirstCausesNoGap`. The reproduction, which is a race, failed in one of two runs.
