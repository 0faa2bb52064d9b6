# N374: a rejected upload at the start of a pull discarded another rendition's first segments

**Found by** an independent tester, which is a model, on real processes with a scripted HLS server. It is a regression of an unreleased fix of [N227](n227-pull-backlog-gets-overwritten-key.md).

**Symptom.** One of a new fMP4 stream's first files was empty. A slower, healthy rendition lacked its first three segments, without a report.

**Cause.** A failed upload marked the new stream's shared buffer as discarded, which dropped whatever the slower rendition uploaded next.

**Fix.** The buffer is removed, also because of [N351](n351-discarded-start-splits-discontinuity-sequences.md).

**Cost.** That of N351.

**Test.** `TestRejectedFirstUploadDoesNotAffectASlowerRendition` in `internal/ingest/hlspull`. The reproduction passes on real processes.
