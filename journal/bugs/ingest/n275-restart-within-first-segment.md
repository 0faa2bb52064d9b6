# N275: an encoder that restarted within its first segment was withheld for good

**Found by** an independent tester, which is a model. The fix of N226 caused it.

**Symptom.** A lone encoder with parts restarted within its first segment with another initialization section, and nothing was published.

**Cause.** The dead process's first part and the new one's counted as the bodies of two running encoders.

**Fix.** A replaced body counts only if it arrived after the upload of the second section began.

**Cost.** None.

**Test.** `TestRestartBeforeTheFirstPlaylistIsNoSecondEncoder` in `internal/ingest/hlspush`. The reproduction passes.
