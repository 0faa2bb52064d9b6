# N384: a restart within a segment of byte ranges can lose its declared discontinuity

**Found by** an independent tester, which is a model, with a scripted encoder on real processes.

**Symptom.** An encoder of byte-range parts dies within a segment, and the playlist with that segment's first part arrives after the upload has failed. The next process continues the playlist at that number, after `EXT-X-DISCONTINUITY`. Its segments are published without the discontinuity.

**Cause.** The open entry of the dead process has no appended part, and waits for its file. `ObserveProgress` appends the first range of the next process's upload for that entry, before the next playlist arrives. `mergeOpenEntry` accepts a new discontinuity only while nothing is appended, and `isOpenSegmentRestartedBy` finds the same bytes in the first range.

**Fix.** None was attempted. Start the next process at a new number and file name.

**Test.** `TestRestartAfterAnUnpublishedByteRangeKeepsItsDiscontinuity` in `internal/ingest/hlspush` is expected to fail.

**Later.** [The run model](../../design/ingest/run-model.md) has ended this, or made it a reported refusal. The text above describes the code before it.
