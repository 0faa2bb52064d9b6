# N386: unanswered requests for a constant SAMPLE-AES key delay a pull's parts

**Found by** an independent tester, which is a model, on real processes with a scripted HLS server. It is a regression of the fix of [N328](n328-pull-keeps-rotated-key.md).

**Symptom.** The origin stopped answering requests for a key that never changed. With segments of 4 s and parts of 0.5 s, no part reached the edge for 2.5 s in every segment, without a report. `PART-HOLD-BACK` was 1.5 s.

**Cause.** `detectKeyChange` waits for the key, for up to half a target duration, before each segment's first part.

**Fix.** None was attempted. Without the request, every segment after a rotation gets the wrong key without a report, which is worse. A timeout of one part would do the same with a slow key server.

**Test.** `TestPartsThatWaitForTheirSampleKeyAreReported` in `internal/ingest/hlspull` is expected to fail.

**Later.** [The run model](../../design/ingest/run-model.md) has ended this, or made it a reported refusal. The text above describes the code before it.
