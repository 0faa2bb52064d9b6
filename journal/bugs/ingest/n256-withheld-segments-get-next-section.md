# N256: withheld segments got the next encoder's initialization section

**Found by** an independent tester, which is a model. The fix of N226 was incomplete.

**Symptom.** Two encoders started together, were stopped, and a third started. Up to 11 of their withheld segments were published with its section.

**Cause.** The doubt belonged to the stored file, which the third encoder replaced.

**Fix.** It also belongs to each process that started with that file.

**Cost.** Such an encoder must restart. Sending the file again does not help.

**Test.** `TestWithheldSegmentsDoNotGetTheNextEncodersSection` in `internal/ingest/hlspush`.
