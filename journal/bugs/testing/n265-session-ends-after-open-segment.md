# N265: `load` blamed the relay if the segment that stayed open was a viewer's last

The rest of [N260](n260-load-blames-relay-for-open-segment.md).

**Found by** an independent tester, which is a model.

**Symptom.** An encoder of parts was killed within a segment, and restarted 10 s later. `--duration` or a `--session-duration` ended in between.
`load` exited with status 1, and reported P5 and P6 as broken for each such viewer of whole segments.

**Cause.** The late segment refilled the buffer, so the viewer stopped waiting for the stall's cause. It left one segment before the evidence, and the deferred verdict went against the relay.

**Fix.** A viewer also waits while a segment that was uploaded before the session's end has no verdict. A later one does not extend the wait, so it ends even if every segment is late.

**Cost.** Such a session lasts one segment longer. At the end of a run, the same timeout of 75 s applies as for a stall.

**Test.** `TestSessionWaitsForTheSegmentAfterOneThatStayedOpen` in `internal/loadgen/viewer`. The tester's reproduction passes, for the end of the run and of sessions.
