# N431: a pull gave a segment the key of a later one

**Found by** an independent tester, which is a model, in the unexplained seeds of `TestPullModel`.

**Symptom.** With slow or cached responses, a segment got the next SAMPLE-AES key, in 6 of 1,000 scenarios. In one more, the first segments of a new pull got a later AES-128 key.

**Cause.** A response was accepted if it equalled the file that was bound last. A later span can be bound while an earlier one waits, so that file was then the overwriting one. Sections had the same rule.
An AES-128 key that decrypted nothing counted as one that only players parse, although the segments that could show otherwise had failed and were being retried.

**Fix.** Only the file of the same or an earlier span counts. A key that decrypts nothing stays undecided while the request for the newest segment has failed. The seeds 100,000 to 100,999 went from 7 wrong keys to none,
and from 38,064 published segments to 38,044.

**Test.** `TestSegmentGetsNoKeyOfALaterOne` in `internal/ingest/hlspull`.
