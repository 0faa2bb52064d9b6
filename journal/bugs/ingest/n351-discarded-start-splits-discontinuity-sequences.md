# N351: a pull's discarded start gave the renditions different discontinuity sequence numbers

**Found by** an independent tester, which is a model, on real processes with a scripted HLS server. It is a regression of an unreleased fix of [N227](n227-pull-backlog-gets-overwritten-key.md).

**Symptom.** A new fMP4 pull started in the segment before a discontinuity, and its audio or subtitles trailed by more than a segment. Their discontinuity sequence numbers stayed one above the video's, without a report.

**Cause.** A new stream buffered its first uploads, and discarded them for all renditions when one listed a discontinuity. Each then continued at its own position, and only the leading one was at the discontinuity.

**Fix.** The buffer is removed. So is the rule that started a stream at a discontinuity that has only parts so far, which a trailing rendition could miss in the same way.

**Cost.** A new stream that starts just before a restart is listed may again give its first three segments the new section (N227). That affects those segments, whereas this bug lasted for the whole broadcast.

**Test.** `TestRenditionsThatStartOnBothSidesOfADiscontinuityGetEqualSequenceNumbers` in `internal/ingest/hlspull`. The reproduction passes on real processes.
