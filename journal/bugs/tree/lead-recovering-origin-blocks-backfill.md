# Lead: a viewer got 503 for a segment that only the recovering origin lacked

**Found by** a model's reading of the guarantees. Reproduced with real peer servers in a unit test, not with processes, and fixed.

**Symptom.** A cold shield's parent was an origin that announced its window but had yet to copy it. The shield listed nothing, although the other origin held every segment.

**Cause.** A recovering origin holds the fetches of what it lacks. Its live edge is timely, so the shield neither left it nor asked the other.

**Fix.** A relay below the origins repeats a backfill fetch at the other origin after 1 s without a byte, and prefers that one for backfill for 10 s. No body is sent twice, and the retry is counted as `lag`.

**Test.** `TestBackfillLeavesARecoveringOrigin` in `internal/upstream`.
