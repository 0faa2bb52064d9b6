# N367: a restarted encoder's first two segments were published in reverse order

**Found by** an independent tester, which is a model, on real processes.

**Symptom.** A process without dates listed one segment, whose upload failed, and died. Segment 1 of the next process preceded its segment 0, with two more discontinuities.

**Cause.** A fix of [N295](n295-short-run-lost-upload.md) made a late body of a history's only entry wait for the next playlist. That playlist was merged, and its new segment was appended first.

**Fix.** The wait is removed, which reopens that case of N295.

**Test.** `TestSegmentsKeepTheirOrderAfterAProcessLosesItsOnlySegment` in `internal/ingest/hlspush`.
