# N286: `load` excused a slow takeover that omitted the standby's backlog

A defect of the fix of [N260](n260-load-blames-relay-for-open-segment.md).

**Found by** a model that added a missing test. It was not seen on real processes, because segrelay publishes that backlog.

**Symptom.** A segment of parts stayed open for 9 s although a standby uploaded throughout, and the relay then continued at the standby's newest segment. `load` reported P5 and P6 as kept.

**Cause.** The outage was taken to last until the upload of the next segment that the viewer received, which need not be the first that the other encoder had sent.

**Fix.** A synthetic segment's number counts from 0 in each encoder process, so it shows when that process began. The outage ends then.

**Cost.** If the standby's encoder is paused while the writer's fails within a segment, `load` blames the relay.

**Test.** Two cases of `TestSegmentThatStayedOpenIsJudgedByTheNextUpload` in `internal/loadgen/viewer` fail without the fix. Its restarted encoder had the number 4, and now has 0, as a real one does.
