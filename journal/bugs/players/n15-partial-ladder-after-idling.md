# N15: an edge that had been idle answered joins with part of the ladder

**Found by** an independent tester, which is a model.

**Symptom.** An edge served a stream, had no request for 70 s, and then got 20 joins at once. Between 9 and 20 of them got an incomplete ladder, often without the audio.

**Cause.** Joins share one timeout for missing renditions. Its start was stored for the `cache.Stream`, and deleted only when a rendition was added or removed. An idle edge keeps its
renditions unlisted, so the second load found the first load's timeout, which had long expired.

**Fix.** Each missing rendition has its own timeout, keyed also by the epoch and discontinuity sequence number of the stream's newest record. `Handler.Tick` deletes it once the
rendition is listed, the stream is unlisted, or another encoder run has begun.

**Cost.** While a declared rendition never starts, the joins of the 1.5 s after each discontinuity wait for it.

**Test.** `TestJoinWaitsForEveryRenditionAtEachLoadOfAStream` in `internal/delivery`.
