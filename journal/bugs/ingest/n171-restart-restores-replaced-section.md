# N171: a publisher restart restored the replaced encoder's initialization section

**Found by** an independent tester, which is a model. The fix of N120 caused it.

**Symptom.** An encoder with other playlist names took over after 4 s of overlap and the first one's `EXT-X-ENDLIST`. After a later restart of the publisher, its segments had the first one's section.

**Cause.** The snapshot's choice between the two files was updated only while a second encoder was known, which that end had removed.

**Fix.** Every segment of the published ladder updates it.

**Cost.** None.

**Test.** `TestRestartedPublisherHasTheFilesOfTheEncoderThatTookOver` in `internal/ingest/hlspush`. The reproduction with ffmpeg passes.
