# N352: a late fMP4 rendition stalled a running pull

**Found by** an independent tester, which is a model, on real processes with a scripted HLS server. It is a regression of an unreleased fix of [N227](n227-pull-backlog-gets-overwritten-key.md).

**Symptom.** An MPEG-TS variant was already at the edge when an fMP4 variant first answered. The healthy variant stopped for 4.5 s. With a discontinuity in that time, three of its segments became gaps.

**Cause.** The renditions of a new stream shared one buffer of uploads, which the first rendition with a section activated, however late that was.

**Fix.** The buffer is removed, also because of [N351](n351-discarded-start-splits-discontinuity-sequences.md).

**Cost.** That of N351.

**Test.** `TestLateRenditionWithASectionDoesNotDelayTheOthers` in `internal/ingest/hlspull`. The reproduction passes on real processes.
