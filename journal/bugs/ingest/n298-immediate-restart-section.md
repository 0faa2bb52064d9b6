# N298: an unpaired segment got the section of an immediate restart

**Found by** a seeded model of one encoder, which a fixer (a model) wrote after a tester (also a model) had seen untraced wrong answers. The same uploads showed it on real processes.

**Symptom.** The next process uploads its initialization section within 200 ms of its predecessor's first segment, or, in a continued playlist, within 0.75 segment durations of a segment that was not listed yet. That one segment got the new section.
A last segment that was held in a tie was lost instead, with a report, which ffmpeg showed in a series of quick restarts. If a restart lost both its section and its first segment, all later segments got the old section.

**Cause.** The segment is still unpaired, and an encoder may send its section just after its first segment. A failed upload of a section was checked only at the entry with the discontinuity.

**Fix.** A segment that precedes both a replaced section and a listed discontinuity gets its predecessor's section, or is withheld if it has no predecessor. A failed upload applies to every segment until one after the discontinuity is paired.
A section that follows both a failed upload and the process's only segment waits for the next playlist, which shows whether it was a retry.

**Cost.** That retry delays the first segment by one segment duration.

**Failed attempts.** A first segment reserved the unused section that preceded it, and kept it once the next playlist showed a new process. During that wait, the next process replaced its parts ([N371](n371-immediate-restart-loses-segment-of-parts.md)).
A waiting segment that preceded the next process's section got the one that was used last, which could be that of an earlier process ([N368](n368-section-of-previous-process.md)). Both rules were undone.

**Still open.** A first segment gets a section that the next process uploads within 200 ms, and a last segment that is held in a tie is lost with a report. With further faults, such as bursts or a missed restart, another segment next to the restart can get the other process's section.

**Tests.** `TestSegmentThatOnlyTheNextProcessListsGetsNoOtherSection`, `TestSectionIsLostTogetherWithTheSegmentOfItsDiscontinuity`, `TestSegmentWhoseSectionIsLostGetsNoneFromAnImmediateRestart` and `TestFirstSegmentWaitsForTheRetryOfItsSection` in `internal/ingest/hlspush`.
`TestFirstSegmentKeepsItsSectionThroughAnImmediateRestart`, `TestLastSegmentKeepsItsSectionThroughAnImmediateRestart`, `TestImmediateRestartWithPartsLosesNoSegment` and `TestWithheldPartsKeepTheirSectionThroughARestart` are expected to fail.

**Later.** [The run model](../../design/ingest/run-model.md) has ended this, or made it a reported refusal. The text above describes the code before it.
