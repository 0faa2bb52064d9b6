# N277: a restart after a long run dropped its first listed window

**Found by** an independent tester, which is a model. The fix of N258 caused it.

**Symptom.** An encoder ended after more than 256 segments. The next numbered from 0, and its first playlist that arrived had already slid. All five listed segments were dropped.

**Cause.** `findRepetitionEnd` counted a number that the history no longer held as a repetition, without a checksum to compare.

**Fix.** A number outside the history is no repetition. It has no known cost.

**Test.** `TestRestartAfterALongRunKeepsItsFirstListedWindow` in `internal/ingest/hlspush`.
