# N370: an overlapping restart that ended with `EXT-X-ENDLIST` gave gaps

**Found by** an independent tester, which is a model, on real processes.

**Symptom.** A new process had listed segment 0 when the old one sent its last playlist, which started at number 1. Two variants got a gap each, and stayed one segment apart.

**Cause.** A fix of [N295](n295-short-run-lost-upload.md) took a longer playlist with the next number and another date for a restart, and so the old process for a third one.

**Fix.** The rule is removed, which reopens that case of N295.

**Test.** `TestOverlappingRestartThatEndsWithAnEndListCausesNoGap` in `internal/ingest/hlspush`.
