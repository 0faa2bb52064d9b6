# N259: an overlapping fMP4 restart gave one variant gaps

**Found by** an independent tester, which is a model.

**Symptom.** A second ffmpeg started under the same names. In 1 of 5 runs, one variant lacked a segment whose upload had completed.

**Cause.** ffmpeg keeps its section's upload open for one segment. The first encoder's entry waited for it, and was dropped when the second listed a segment.

**Fix.** That entry now gets its own encoder's section.

**Within a round.** If the second encoder's first playlists arrived between two variants' uploads of one segment, that segment preceded the apparent restart in one variant and followed it in the other, and each got a gap.
A variant that lacks the segment that another has just listed now defers its restart until that segment arrives, or for 200 ms from the other's listing. A live encoder that has really restarted is never that early, so it does not wait.

**Failed attempt.** Deferring alone lost the awaited segment, because the restart closed its history before pairing, and made the second encoder's section look older than the restart. The entry is now paired like one of a tie, and the restart keeps its position in the order of uploads.

**Still open.** Variants whose uploads are over 200 ms apart still get the gaps. A longer wait would delay every restart that follows a process which died within a round, and let the new process's second playlist arrive while its first is undecided.

**Test.** `TestSegmentThatWaitsForASecondEncodersSectionIsPublished`, `TestSecondEncoderBetweenTwoVariantsOfTheFirstCausesNoGap` and `TestRestartWithinARoundOfItsPredecessorIsPublished` in `internal/ingest/hlspush`.
The expected failure is `TestSecondEncoderBetweenTwoDistantVariantsOfTheFirstCausesNoGap`. The reproduction with ffmpeg is a race, so a scripted encoder checked the second fix on real processes.

**Later.** [The run model](../../design/ingest/run-model.md) has ended this, or made it a reported refusal. The text above describes the code before it.
