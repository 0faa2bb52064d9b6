# N169: an ended stream resumed after its publisher was suspended

**Found by** an independent tester, which is a model.

**Symptom.** After `stream end`, the HLS encoders kept running. The clocks of the publishers and nodes then jumped by 1,300 s, as after a suspension, and the stream was live again.

**Cause.** The publisher unloaded the stream as idle, and loaded its snapshot at the next upload. The encoder's numbers had not advanced with the clock, so it counted as a new process.

**Fix.** If the same publisher process took the snapshot, it has missed no upload. A playlist that continues the saved number without a discontinuity is then from the same encoder, however much time has passed.

**Cost.** None.

**Test.** `TestOperatorsEndSurvivesASuspensionThatUnloadsTheStream` in `internal/ingest/hlspush`. With real processes the stream resumed before the fix, and stays ended after it. A real SIGSTOP of that length was not run.
