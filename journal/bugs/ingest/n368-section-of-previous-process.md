# N368: a segment got the initialization section of the previous process

**Found by** an independent tester, which is a model, on real processes.

**Symptom.** fMP4 processes continued one playlist. One lost its first segment, listed a second and ended, and another followed at once. That second segment got the first process's section.

**Cause.** A fix of [N298](n298-immediate-restart-section.md) paired any waiting entry that preceded the newest section, even if it was waiting for an earlier replacement.

**Fix.** The rule is removed, so the segment is withheld and reported. This reopens that case of N298.

**Test.** `TestContinuedPlaylistGetsNoSectionOfAnEarlierProcess` in `internal/ingest/hlspush`.
