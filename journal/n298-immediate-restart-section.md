# N298: an unpaired segment got the section of an immediate restart (partly open)

**Found by** a seeded model of one encoder, which a fixer (a model) wrote after a tester (also a model) had seen untraced wrong answers. The same uploads showed it on real processes.

**Symptom.** The next process uploads its initialization section within 200 ms of its predecessor's first segment, or, in a continued playlist, within 0.75 segment durations of a segment that was not listed yet. That one segment got the new section.
A last segment that was held in a tie was lost instead, with a report, which ffmpeg showed in a series of quick restarts. If a restart lost both its section and its first segment, all later segments got the old section.

**Cause.** The segment is still unpaired, and an encoder may send its section just after its first segment. A failed upload of a section was checked only at the entry with the discontinuity.

**Fix.** A first segment reserves the unused section that preceded it. If that is replaced, the segment waits until the next playlist shows a new process, and then keeps its own; otherwise it takes the replacement after three target durations.
A segment that precedes both a replaced section and a listed discontinuity gets its predecessor's section, or is withheld if it has no predecessor. A failed upload applies to every segment until one after the discontinuity is paired.
A section that follows both a failed upload and the process's only segment waits for the next playlist, which shows whether it was a retry.

**Cost.** That retry delays the first segment by one segment duration.

**Failed attempt.** A segment that had already found its section missing also kept "its own" at first, which was the previous process's. The model found that, and such a segment stays withheld.

**Still open.** With further faults, such as bursts or a missed restart, a segment next to the restart can still get the other process's section: in 8 of 24,000 generated scenarios. In the tested one, the parts of a killed process are still held
when the next section has waited its three target durations without a playlist, as the replacement of a single process would.

**Tests.** `TestFirstSegmentKeepsItsSectionThroughAnImmediateRestart`, `TestLastSegmentKeepsItsSectionThroughAnImmediateRestart`, `TestSegmentThatOnlyTheNextProcessListsGetsNoOtherSection`, `TestSectionIsLostTogetherWithTheSegmentOfItsDiscontinuity`,
`TestSegmentWhoseSectionIsLostGetsNoneFromAnImmediateRestart` and `TestFirstSegmentWaitsForTheRetryOfItsSection` in `internal/ingest/hlspush`. `TestWithheldPartsKeepTheirSectionThroughARestart` is expected to fail.
