# N298: an unpaired segment gets the section of an immediate restart (open)

**Found by** a seeded model of one encoder, which a fixer (a model) wrote after a tester (also a model) had seen untraced wrong answers. The same uploads showed it on real processes.

**Symptom.** The next process uploads its initialization section within 200 ms of its predecessor's first segment, or, in a continued playlist, within 0.75 segment durations of a segment that was not listed yet. That one segment gets the new section.

**Cause.** The segment is still unpaired, and an encoder may send its section just after its first segment.

**Attempt.** N291 rejects a section that is later than that. A shorter limit would withhold the first segment of an encoder whose uploads are reordered.

**Test.** `TestFirstSegmentKeepsItsSectionThroughAnImmediateRestart` in `internal/ingest/hlspush`. It is expected to fail.
