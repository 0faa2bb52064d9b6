# K12: part of the timeline had no entry when a variant stopped within a segment

**Found in** the project's own journal ([the starved writer](starved-writer.md)), and reproduced on virtual time.

**Symptom.** A variant stopped after 0.8 s of a segment. Its playlist was then 0.2 s shorter than its sibling's.

**Cause.** Its gaps copied the sibling's later segments.

**Fix.** A gap starts at the end of a short predecessor, and grows as far as the target duration allows. The next gap takes the rest. Such a gap's date precedes that of the sibling's segment.

**Failed attempt.** Moving the gap's media time lost the remainder above 0.49 s, so only its record changes.

**Not covered.** A variant that resumes before it counts as stopped, without declaring the absence, gets its gaps from `sealPadding`, which is unchanged.

**Test.** `TestGapsCoverTheRestOfAnInterruptedSegment` in `internal/publisher/sequencer`.
