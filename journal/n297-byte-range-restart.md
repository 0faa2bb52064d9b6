# N297: a restart without a discontinuity mixes byte-range parts (open)

**Found by** a fixer, which is a model, while testing the case that N280 left out. It ran only on virtual time.

**Symptom.** An encoder of byte-range parts dies within a segment. The next process keeps the playlist, continues at that number and lists no discontinuity, which violates HLS. The segment has the first parts of one and the last of the other.

**Cause.** The open segment is continued by its part count.

**Attempt.** N293 fixed this for parts that are files. It was not extended to ranges, because one process that uploads the finished file with a rewritten header would look the same.

**Test.** `TestRestartWithoutADiscontinuityTagMixesNoByteRanges` in `internal/ingest/hlspush`. It is expected to fail.
