# N392: an encoder that uploads its growing file for each part stopped the stream after its restart

**Found by** an independent tester, which is a model, on real processes. It is a regression against ea79850.

**Symptom.** An encoder of byte-range parts uploaded each file again as it grew, and restarted from number 0 with a new initialization section. The stream stopped at its predecessor's last number. Even without a restart, each shorter upload was reported as not published.

**Cause.** Each upload counted as a replacement by other bytes. `reviewTie` took those for the uploads of two encoders, so the tie with the dead process never ended.

**Fix.** An upload that starts with all the bytes of the previous one is no replacement. It keeps that one's record of an earlier replacement. There was no failed attempt.

**Cost.** One comparison of the two bodies when a longer upload replaces a stored file.

**Test.** `TestGrowingFileContinuesAfterAnEncoderRestart` in `internal/ingest/hlspush`. The tester's reproduction passes.
