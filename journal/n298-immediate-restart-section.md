# N298: an unpaired segment got the section of an immediate restart (partly open)

**Found by** a seeded model of one encoder, which a fixer (a model) wrote after a tester (also a model) had seen untraced wrong answers. The same uploads showed it on real processes.

**Symptom.** The next process uploads its initialization section within 200 ms of its predecessor's first segment, or, in a continued playlist, within 0.75 segment durations of a segment that was not listed yet. That one segment got the new section.
A last segment that was held in a tie was lost instead, with a report, which ffmpeg showed in a series of quick restarts. If a restart lost both its section and its first segment, all later segments got the old section.

**Cause.** The segment is still unpaired, and an encoder may send its section just after its first segment. A failed upload of a section was checked only at the entry with the discontinuity.

**Fix.** A first segment reserves the unused section that preceded it. If that is replaced, the segment waits until the next playlist shows a new process, and then keeps its own; otherwise it takes the replacement after three target durations.
A segment that precedes both a replaced section and a listed discontinuity gets its predecessor's section, or is withheld if it has no predecessor. A failed upload applies to every segment until one after the discontinuity is paired.

**Failed attempt.** A segment that had already found its section missing also kept "its own" at first, which was the previous process's. The model found that, and such a segment stays withheld.

**Still open.** The process's own section is lost too, and the next process's arrives within 0.75 segment durations of the segment. Until the next playlist, a retry of the lost upload is the same request. Waiting for that playlist was not tried.

**Tests.** `TestFirstSegmentKeepsItsSectionThroughAnImmediateRestart`, `TestLastSegmentKeepsItsSectionThroughAnImmediateRestart`, `TestSegmentThatOnlyTheNextProcessListsGetsNoOtherSection` and `TestSectionIsLostTogetherWithTheSegmentOfItsDiscontinuity`
in `internal/ingest/hlspush`. `TestSegmentWhoseSectionIsLostGetsNoneFromAnImmediateRestart` is expected to fail.
