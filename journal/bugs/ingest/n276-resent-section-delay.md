# N276: a resent initialization section delayed every segment by 200 ms

**Found by** an independent tester, which is a model. The fix of N255 caused it.

**Symptom.** An encoder that uploads its section again with every segment was restarted with another section. Every later segment was listed 0.25 s after its end instead of 0.03 s.

**Cause.** Entries wait for two segments after a new section, and each repetition of the upload renewed the section's age.

**Fix.** The age counts from the first upload of the current bytes. It has no known cost.

**Test.** `TestResentSectionDelaysNoSegmentAfterARestart` in `internal/ingest/hlspush`.
