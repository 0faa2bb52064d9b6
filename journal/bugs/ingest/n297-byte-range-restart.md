# N297: a restart without a discontinuity mixes byte-range parts

**Found by** a fixer, which is a model, while testing the case that N280 left out. A scripted encoder showed it on real processes.

**Symptom.** An encoder of byte-range parts dies within a segment. The next process keeps the playlist, continues at that number and lists no discontinuity, which violates HLS. The segment had the first parts of one and the last of the other.

**Cause.** The open segment was continued by its part count. N293 fixed this only for parts that are files, because one process that uploads the finished file with a rewritten header also changes the first range.

**Failed attempt.** A playlist that listed the file as open, after an upload with other bytes in the first range, counted as a restart. One process with delayed playlists sends the same requests, and had every segment published twice ([N375](n375-rewritten-header-repeats-segments.md)).

**Test.** `TestRestartWithoutADiscontinuityTagMixesNoByteRanges` in `internal/ingest/hlspush` is expected to fail.

**Later.** [The run model](../../design/ingest/run-model.md) has ended this, or made it a reported refusal. The text above describes the code before it.
