# N178: a restarted pull of a single-file playlist repeated or omitted segments

**Found by** an independent tester, which is a model.

**Symptom.** After an immediate restart, three segments were published twice. After 6 s, three that were still listed were omitted without a report.

**Cause.** ffmpeg's playlist has no usable numbers, so the pull started anew with the newest three.

**Fix.** The pull finds its last published segment by the checksum in that segment's record, and numbers the entries from there. If it has expired, all listed entries follow, and the loss is reported without its true length.

**Cost.** Up to one request for each listed entry, at most 30, when the pull resumes.

**Test.** `TestResumedPullFindsItsSegmentInASingleFile` in `internal/ingest/hlspull`. The reproduction with ffmpeg passes.
