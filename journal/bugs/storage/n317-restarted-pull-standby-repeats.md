# N317: a standby that had just started to pull repeated its first segments

**Found by** an independent tester, which is a model. ea79850 has the same fault.

**Symptom.** In a rolling restart, a pulling standby took over within seconds of its start, and repeated two segments.

**Cause.** A pull begins with three segments, which all arrive at once and so seemed newer than the writer's last. Only bursts of over 2.5 segment durations were dated back.

**Undone fix.** A burst at the start of a resumed HLS run was dated back too, and the tester's script then repeated nothing. Two other testers found that the takeover then omitted media, without a report,
if the source was late and caught up as the writer stopped: one or two segments in four of four runs, against none of eight before. An omission is worse than a repetition.

**Not tried.** Dating back only the segments of the first playlist. They too can be the burst of a late source.

**Test.** `TestTakeoverDoesNotRepeatTheFirstSegmentsOfAPull` in `internal/publisher/sequencer` is an expected failure.

**Fixed** by [one time axis](../../design/storage/one-time-axis.md). A burst in a run's first 2 s is dated by its newest segment, and the writer's earlier arrivals show whether the source was late. The test is a plain one.
