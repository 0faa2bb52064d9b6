# N104: the short segments of a takeover ended the new writer's lease

**Found by** an independent tester (a model), with real processes.

**Symptom.** With RTMP and unaligned keyframes every 4 s, the replaced publisher took the stream back about 6.5 s after a takeover.

**Cause.** The lease's period is the median of at least three durations. The previous writer's closed segment has the new epoch, so with the joined segment two of three were short.

**Fix.** The duration of a segment that a writer closes for its predecessor no longer counts.

**Cost.** None.

**Test.** `TestShortSegmentsOfATakeoverDoNotShortenTheLease` in `internal/replication/replica`.
