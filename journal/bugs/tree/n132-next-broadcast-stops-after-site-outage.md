# N132: `stream end` during an outage of the writer's site stopped the next broadcast

**Found by** an independent tester (a model), with real processes.

**Symptom.** The writer and one origin were cut off, the standby took over, and the operator ended the stream. After the network had healed, every relay answered 503 for the first 22 to 25 s of the next broadcast.

A standby with longer segments than the cut-off writer's froze the stream for 31 s in the same way, without an end.

**Cause.** The cut-off writer had numbered beyond the end, in a lower epoch, and the next broadcast started above those records without replacing them. A relay asked for the MSN after the end,
refused the record for its epoch, and asked again until the parent was a whole playlist ahead.

**Fix.** If that refusal has lasted for 0.7 s, and the parent has continued in the relay's epoch or a later one, the relay continues at the parent's head.
The wait gives a parent the time to copy a record of the higher epoch that does exist.

**Result.** In the three modes of the tester's reproduction, the next broadcast was delivered. A viewer can miss its first segment.

**Test.** `TestRelayPassesOverRecordsOfALowerEpochThatNoWriterReplaces` in `internal/upstream`.
