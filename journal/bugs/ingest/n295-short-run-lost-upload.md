# N295: a restart after a short run was missed if an upload was lost (partly open)

**Found by** a seeded model of one encoder, which a fixer (a model) wrote after a tester (also a model) had seen untraced wrong answers. The same uploads showed it on real processes.

**Symptom.** A process lists at most three segments, or publishes none, and an upload beside the restart is lost or seconds late. The discontinuity was missing or misplaced, a segment could get the other process's entry or initialization section, and one could be lost without a report.

**Cause.** The new playlist is not shorter than the old one, and only a complete second upload of a paired body counted as evidence of a restart. An entry that had been reported also suppressed the report of any later body under its name.

**Fix.** Three more kinds of evidence count:

| Evidence | Rule |
|---|---|
| The first playlist arrives again, and the next one is late | A second upload that has failed or is in flight counts like a complete one |
| An entry's body waits for a resource, and other bytes arrive much later | They are a changed body, and are not paired with that entry |
| A playlist of one later segment grows | It was a restart, even if its body has not arrived |

Each new body of a waiting entry is reported again, and a discarded tie between two encoders names its range of numbers.

**Cost.** A process that repeats its first playlist, fails a retry of its first segment and then pauses gets a discontinuity.

**Failed attempts.** Three more rules were undone, because each caused a worse bug. Their cases are open.

| Rule | Effect |
|---|---|
| A late body for a history's only entry waits for the next playlist | Segments in reverse order ([N367](n367-first-segments-in-reverse-order.md)) |
| If two playlists have one segment each and the numbers skip, the next playlist decides | Gaps and misaligned variants ([N369](n369-backlog-after-short-run-causes-gaps.md)) |
| A longer playlist with the next number, but not the next date, is a restart | Gaps and misaligned variants ([N370](n370-overlapping-restart-with-endlist-causes-gaps.md)) |

**Still open.** If the new process's first playlist and first segment are both lost, or the old process's only segment is lost and no dates differ, the restart is missed. No rule can fix the first case without dates:
one process whose retries of both files fail, and which then pauses, sends the same requests. In the second, one process that repeats its playlist and sends its segment late does. The segment then has its own bytes, and the first entry's title and tags.
Restarts within a segment of parts, and series of one-segment processes, can also still misplace a discontinuity.

**Tests.** `TestUndatedRestartAfterOneSegmentSurvivesALostUpload`, `TestFailedRetryOfTheFirstSegmentIsNoRestart`, `TestRestartIsDetectedWhileSegmentsWaitForAResource`, `TestRestartWithHigherNumbersSurvivesALostUpload`
and `TestSegmentsOfADiscardedTieAreReported` in `internal/ingest/hlspush`. `TestRestartAfterOneSegmentSurvivesTwoLostUploads`, `TestRestartWithHigherNumbersAfterOneSegmentSurvivesALostUpload` and `TestLostOnlySegmentGetsNoBodyOfTheNextProcess` are expected to fail.

**Later.** [The run model](../../design/ingest/run-model.md) has narrowed this. The text above describes the code before it.
