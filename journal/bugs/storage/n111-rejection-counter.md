# N111: the counter of rejected uploads fell and rose

An independent tester (a model) paused a publisher that had once rejected an upload. `segrelay_reported_rejected_uploads_total` read 1, 0, 1,
which meets the condition of `SegrelayUploadsRejected` without a rejection.

**Cause.** The counter was a sum over the publishers' last reports, which expire after 5 s. A publisher's restart lowered it too, and an origin's restart raised it from 0.

**Fix.** The origin adds up the increments of each publisher process. The first report of a process counts only if it has a rejection of the last minute.

**Cost.** A table of at most 1,024 counts. After an origin's restart, the metric omits older rejections; `segrelay status` still shows them.

**Test.** `TestRejectionCounterRisesOnlyWithNewRejections` in `internal/origin`.
