# K12: part of the timeline had no entry when a variant stopped within a segment

**Found in** the project's own journal ([the starved writer](../../design/players/starved-writer.md)), and reproduced on virtual time.

**Symptom.** A variant stopped after 0.8 s of a segment. Its playlist was then 0.2 s shorter than its sibling's.

**Cause.** Its gaps copied the sibling's later segments.

**Fix.** A gap starts at the end of a short predecessor, and grows as far as the target duration allows. The next gap takes the rest. Such a gap's date precedes that of the sibling's segment.

**Failed attempt.** Moving the gap's media time lost the remainder above 0.49 s, so only its record changes.

The gaps that `sealPadding` adds at a discontinuity, or when the variant resumes, follow the same rule. Without it, a variant that stopped after 0.2 s of a segment shortly before an encoder restart lacked 0.8 s.
A remainder stays only if too few MSNs precede the variant's next segment to hold it within the target duration.

**Tests.** `TestGapsCoverTheRestOfAnInterruptedSegment` and `TestPaddingCoversTheRestOfAnInterruptedSegment` in `internal/publisher/sequencer`.
