# Lead: RTMP continuation chunks without the extended timestamp closed the connection

**Found by** independent testers, which are models.

**Symptom.** Reproduced with a constructed message: four bytes of media were taken for the timestamp, and the chunk stream lost its framing.

**Cause.** Only the later edition of the specification repeats the field.

**Fix.** The connection's first such chunk decides which edition the encoder follows. The first attempt compared the field only with the timestamp, and broke on gortmplib, which sends zeros.
There is no cost.

**Test.** `TestContinuationChunkMayOmitTheExtendedTimestamp` in `internal/ingest/rtmp`.
