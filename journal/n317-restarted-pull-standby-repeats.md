# N317: a standby that had just started to pull repeated its first segments

**Found by** an independent tester, which is a model. ea79850 has the same fault.

**Symptom.** In a rolling restart, a pulling standby took over within seconds of its start, and repeated two segments.

**Cause.** A pull begins with three segments, which all arrive at once and so seemed newer than the writer's last. Only bursts of over 2.5 segment durations were dated back.

**Fix.** A burst of several segments at the start of a resumed HLS run is dated back too. The tester's script then repeats nothing, with and without a spool.

**Test.** `TestTakeoverDoesNotRepeatTheFirstSegmentsOfAPull` in `internal/publisher/sequencer`.

**Cost.** If the source itself is late, those dates are too early. With an overloaded common source, a tester's rolling restart of pulling publishers omitted 2 to 4 s in two of two runs, and in neither before this fix.
That was not traced, and did not occur without overload. It is probably the second case of N248, a writer that was late throughout the standby's backlog.
