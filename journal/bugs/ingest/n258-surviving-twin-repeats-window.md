# N258: the survivor of two identical encoders repeated its playlist

**Found by** an independent tester, which is a model.

**Symptom.** The same ffmpeg command ran twice from the same instant, and one got SIGTERM. Up to 5 s were published again.

**Cause.** After EXT-X-ENDLIST the survivor's playlist counted as a restart, and its unused copies of the bodies were paired.

**Fix.** If such a playlist has already slid, its leading entries with the bytes that were published are skipped.

**Cost.** None.

**Test.** `TestSurvivorOfTwoEqualEncodersRepeatsNoSegment` in `internal/ingest/hlspush`. The reproduction passes.
