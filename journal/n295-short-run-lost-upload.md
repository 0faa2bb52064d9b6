# N295: a restart after a short run is missed if an upload is lost (open)

**Found by** a seeded model of one encoder, which a fixer (a model) wrote after a tester (also a model) had seen untraced wrong answers. The same uploads showed it on real processes.

**Symptom.** A process lists at most three segments, or publishes none, and an upload beside the restart is lost or seconds late. The discontinuity is missing or misplaced, a segment can get the other process's entry or initialization section, and one can be lost without a report.

**Cause.** The new playlist is not shorter than the old one, and the repeated body that would show the restart is missing. Without dates, one process with a failed retry or a late body sends the same requests.

**Attempt.** N294 fixed the case in which dates conflict. Taking a failed upload or a jump of dates alone for a restart would give a healthy encoder a discontinuity, so it was not implemented.

**Test.** `TestUndatedRestartAfterOneSegmentSurvivesALostUpload` in `internal/ingest/hlspush`. It is expected to fail.
