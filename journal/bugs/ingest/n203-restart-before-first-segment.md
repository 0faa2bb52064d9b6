# N203: a publisher restart before the first segment lost the initialization section

**Found by** an independent tester, which is a model.

**Symptom.** The publisher acknowledged a new encoder's section and restarted before the first playlist. Nothing was published until the encoder restarted.

**Cause.** The snapshot held only files that a segment had used. A file from the encoder's start also looked older than the encoder, whose age is estimated from its first segment.

**Fix.** The snapshot holds up to 64 unused files of at most 16 KiB, with their times. One that a playlist names is used if it was uploaded between 2 s before the start of that encoder's first segment and about its end.

**Cost.** The snapshot has a new optional field, `unused`. A file is saved 0.2 to 0.5 s after its upload, so a crash before that still loses it, which is reported. `problems` can name a file that the next process then uses.

**Test.** `TestSectionSurvivesARestartBeforeTheFirstSegment` in `internal/ingest/hlspush`. The reproduction passes with SIGTERM and SIGKILL.
