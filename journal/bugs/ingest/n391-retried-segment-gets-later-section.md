# N391: a pulled segment that is retried across an encoder restart gets the later section or SAMPLE-AES key

**Found by** an independent tester, which is a model, on real processes with a scripted HLS server. It is a case of [N227](n227-pull-backlog-gets-overwritten-key.md), and no regression.

**Symptom.** Requests for segments got 503 for 3 s, while the encoder restarted, listed a discontinuity and overwrote the file. The two segments before the discontinuity were served with the new file. Only the failed requests were reported.

**Cause.** From the code, `assignResourceVersions` skips entries below the cursor, so those in `failedFiles` keep the shared local name. The new file is uploaded under that name before they are.

**Fix.** None was attempted. A local playlist has already listed those entries with that name, so they cannot simply get the name of the pull's copy.

**Test.** `TestSegmentThatIsRetriedAcrossARestartKeepsItsSection` in `internal/ingest/hlspull` is expected to fail. It uses a section.

**Later.** [The run model](../../design/ingest/run-model.md) has ended this, or made it a reported refusal. The text above describes the code before it.
