# N383: a header that is rewritten before the last part is listed loses that part (open)

**Found by** an independent tester, which is a model, with a scripted encoder on real processes.

**Symptom.** One process of byte-range parts finishes a file, uploads it again with another header, and only then lists the last part, together with `EXTINF`. Every segment but the first ends before that part, and a discontinuity follows it. `problems` reports the loss.

**Cause.** `joinParts` takes a file that was replaced within three quarters of a segment for the uploads of two encoders, and refuses the last range. `appendSegment` cannot take it from the whole file either, because the appended parts are no longer its prefix.

**Fix.** None was attempted. A restarted process also changes the first range ([N297](n297-byte-range-restart.md)), so accepting the range could mix two processes. Upload each file once, or list its last part before the second upload.

**Test.** `TestHeaderThatIsRewrittenBeforeTheLastPartIsListedLosesNoPart` in `internal/ingest/hlspush` is expected to fail.
