# N260: `load` blamed the relay for the segment within which an encoder crashed

**Found by** a model that tried the neighbouring cases of [N214](../ingest/n214-end-list-within-segment.md).

**Symptom.** An encoder of parts was killed within a segment, and restarted 8 s later. `load` reported P5 and P6 as broken for every viewer of whole segments.

**Cause.** A relay cannot close that segment before other media follows, because the encoder may only have paused. Its upload time was punctual, so `load` saw no outage when it judged the delay and the stall.

**Fix.** The verdict on a segment of parts that is over two target durations late waits for the next segment. If another encoder began that one over 1.5 segments later, the time between is an outage, and the delay runs from its end.
A standby that uploaded all along excuses nothing.

**Limit.** A session that ended between the two segments was [N265](n265-session-ends-after-open-segment.md). The figure "upload to listing" includes the outage.

**Test.** `TestSegmentThatStayedOpenIsJudgedByTheNextUpload` in `internal/loadgen/viewer`. The reproduction passes.
