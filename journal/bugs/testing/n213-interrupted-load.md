# N213: Ctrl-C made `load` report missing segments

A regression of the wait for a final stall's cause.

**Found by** an independent tester, which is a model.

**Symptom.** After Ctrl-C on a healthy cluster, `load --polling 0.5` exited with 1, because segments "never arrived" for 17 to 19 of 40 viewers.

**Cause.** The end of that wait aborted every viewer, and Ctrl-C ends it at once. No viewer could fetch what was already listed.

**Fix.** The end of the wait aborts only those that the end of a run without it would: viewers that lack no listed segment. There is no cost.

**Test.** `TestInterruptedRunMissesNoSegment` in `internal/loadgen/viewer`. The tester's reproduction passes.
