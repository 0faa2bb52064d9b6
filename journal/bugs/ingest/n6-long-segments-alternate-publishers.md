# N6: with segments over 10 s, healthy publishers took the stream from each other

**Found by** an independent tester (a model), with real processes.

**Symptom.** With pushed HLS and 12 s segments, about every third segment had a takeover and repeated media.

**Cause.** A publisher ended its presence request 10 s after the last upload. The origin takes that for the writer's exit.

**Fix.** The presence also lasts for three segment durations, which is longer than the lease's silence timeout.

**Cost.** None.

**Test.** `TestPresenceLastsFromOneLongSegmentToTheNext` in `internal/publisher`, with segments of 1, 12 and 100 s.
