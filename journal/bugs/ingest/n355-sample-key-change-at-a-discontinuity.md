# N355: a SAMPLE-AES key that changed at a discontinuity lost segments whose key was known

**Found by** an independent tester, which is a model, on real processes with a scripted HLS server. It is a regression of an unreleased fix of [N328](n328-pull-keeps-rotated-key.md).

**Symptom.** The origin overwrote its key as it listed the last segment before a discontinuity, and that segment was omitted. If the discontinuity expired during an outage, the whole backlog was.

**Cause.** `refreshSampleKey` decided as soon as the key had changed, before the playlist could show the discontinuity.

**Fix.** The segments in doubt wait for the next entry, for at most three target durations and 1 s. If it has a discontinuity, they get the previous key. After expired segments, the backlog gets the origin's key again, as it does a section.
The check was not removed, because a stream whose key rotates would then stay undecryptable.

**Cost.** The last segment before such a discontinuity is one segment late. A rotation without one is reported one segment later, and in a ladder the next segment may then become a gap too (one of four rotations in one run).
A rotation within a backlog that follows expired segments gives the segments before it the new key (N328).

**Tests.** `TestSampleKeyThatChangesAtADiscontinuityLosesNoSegment`, `TestSampleKeyChangeIsReportedIfThePlaylistStops` and `TestConsecutiveRotationsOfASampleKeyGiveNoSegmentAnotherKey` in `internal/ingest/hlspull`.
The reproduction passes on real processes.
