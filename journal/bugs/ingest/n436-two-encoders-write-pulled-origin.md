# N436: two encoders that write one pulled directory get the wrong section (open)

**Found by** an independent tester, which is a model, with ffmpeg on real processes. cf66230 does the same.

**Symptom.** During the overlap, segments get the other encoder's initialization section, without a report. With numbers from 0, segments are repeated too. With numbers from the clock, a discontinuity can be missing. The stream recovers when one encoder stops.

**Cause.** The origin has one playlist and one section for both. The pull reads no timestamps, and takes each change of the writer for a restart, or for a continuation.

**Fix.** None. A player of that origin gets the same mixture.

**Test.** `TestSecondEncoderOfAPulledOriginKeepsItsSection` in `internal/ingest/hlspull` is expected to fail.
