# N297: a restart without a discontinuity mixed byte-range parts

**Found by** a fixer, which is a model, while testing the case that N280 left out. A scripted encoder showed it on real processes.

**Symptom.** An encoder of byte-range parts dies within a segment. The next process keeps the playlist, continues at that number and lists no discontinuity, which violates HLS. The segment had the first parts of one and the last of the other.

**Cause.** The open segment was continued by its part count. N293 fixed this only for parts that are files, because one process that uploads the finished file with a rewritten header also changes the first range.

**Fix.** That process does not list the file as open afterwards. A playlist that does, after an upload with other bytes in the first range, now shows a restart. No further range of such an upload is appended to the open segment.

**Test.** `TestRestartWithoutADiscontinuityTagMixesNoByteRanges` in `internal/ingest/hlspush`.
