# N296: an upload that is delayed until its name is reused can be misplaced (open)

**Found by** a seeded model of one encoder, which a fixer (a model) wrote after a tester (also a model) had seen untraced wrong answers. The same uploads showed it on real processes.

**Symptom.** Names wrap, or a key rotates under one name, and uploads are delayed for most of that cycle. A part, segment or key of one cycle is published in another, or a discontinuity is added.

**Cause.** Only the order of requests connects a file with its entry, and two files of one name are then pending at once.

**Attempt.** N292 separates whole segments once both entries are listed. A part of the next cycle precedes its entry by up to a segment, so that rule does not apply to it. A longer cycle avoids the bug.

**Test.** `TestPartThatIsDelayedForACycleOfNamesStaysInItsSegment` in `internal/ingest/hlspush`. It is expected to fail.
