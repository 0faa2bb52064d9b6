# N382: after an overlapping restart, all segments could get the old process's section

**Found by** an independent tester, which is a model, with two ffmpeg processes. A scripted encoder repeats it on real processes.

**Symptom.** Two fMP4 processes with numbers from the clock overlap, and both list segment 107. The old one gets SIGTERM just after that, and lists a short segment 108 with `EXT-X-ENDLIST`. Every later segment of the new process has the old initialization section, and no discontinuity precedes the first. `problems` names only the overlap.

**Cause.** The short segment arrives too early for the old process's clock, so `yieldsTo` gives its playlist to the new process, although it starts before that process's first number. `rejectListing` merges it into the new process's history, and the old history never ends. The new process's next playlist then advances only the old history, whose process has the old section.

**Fix.** `findContinuedHistory` skips a history that starts after the playlist.

**Failed attempt.** With that rule in `findRival`, none of 3,000 timings in the model showed the bug, against 14 before, but it caused [N395](n395-delayed-overlap-keeps-other-section.md).

**Cost.** One segment of the old process is lost, with a report.

**Test.** `TestSuccessorOfAnOverlappingEncoderKeepsItsSection` in `internal/ingest/hlspush`.
