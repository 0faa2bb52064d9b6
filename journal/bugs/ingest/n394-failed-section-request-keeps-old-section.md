# N394: a pulled segment after a restart gets the old section or SAMPLE-AES key if the new one cannot be fetched

**Found by** an independent tester, which is a model, on real processes with a scripted HLS server. It is no regression.

**Symptom.** An encoder restarted and overwrote the file, whose requests got 503 for more than three target durations and 1 s after the discontinuity. The segment with the discontinuity was served with the earlier file. Only the failed requests were reported.

**Cause.** `relayResources` reaches its timeout, and the segment is relayed. hlspush has no new upload, and keeps the previous file.

**Fix.** None was attempted. Omitting such a segment would lose it also where the file has not changed.

**Test.** `TestRestartWhoseSectionCannotBeFetchedDoesNotGetTheEarlierOne` in `internal/ingest/hlspull` is expected to fail. It uses a section.

**Later.** [The run model](../../design/ingest/run-model.md) has ended this, or made it a reported refusal. The text above describes the code before it.
