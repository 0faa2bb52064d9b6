# N259: an overlapping fMP4 restart gave one variant gaps

**Found by** an independent tester, which is a model.

**Symptom.** A second ffmpeg started under the same names. In 1 of 5 runs, one variant lacked a segment whose upload had completed.

**Cause.** ffmpeg keeps its section's upload open for one segment. The first encoder's entry waited for it, and was dropped when the second listed a segment.

**Fix.** That entry now gets its own encoder's section.

**Cost.** None.

**Test.** `TestSegmentThatWaitsForASecondEncodersSectionIsPublished` in `internal/ingest/hlspush`. One run of the reproduction passed, which proves little for a race.
