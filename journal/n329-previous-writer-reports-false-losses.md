# N329: the previous broadcast's writer reports a loss when it joins the next as the standby

**Found by** a tester, which is a model. ea79850 has it too. **Open.**

**Symptom.** Its first segment was listed under `problems` as not published, although the other publisher was the writer and viewers lacked nothing.

**Cause.** A publisher counts as the writer until a claim is refused, and it makes none between broadcasts.

**Not tried.** Giving up that role at the end would also silence a true report, when a restarted encoder's first segments lose the claim. There was no time to tell the two apart.

**Test.** `TestPreviousBroadcastsWriterReportsNoLossAsTheNextStandby` in `internal/publisher/sequencer` is an expected failure.
