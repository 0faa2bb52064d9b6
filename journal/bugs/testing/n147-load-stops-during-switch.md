# N147: `load` reported a missing segment if it stopped during a switch

**Found by** independent testers, which are models.

**Symptom.** About 3% of short runs with `--switch-interval` failed on a healthy cluster, with "1 segments never arrived".

**Cause.** The stop aborts a viewer that waits for a rendition in which nothing more is listed. The abort's error reverted the switch, and the viewer was then judged by the rendition that it had left.

**Fix.** An aborted viewer keeps its rendition. None of the tester's 160 runs failed. There is no cost.

**Test.** `TestRunThatEndsDuringASwitchMissesNoSegment` in `internal/loadgen/viewer`.
