# N105: a takeover of parts waited two segments after an origin crash

An independent tester (a model) sent RTMP with a keyframe every 4 s, killed an origin, and killed the writer 2.5 s later or at the same time. No part was listed for 5.7 s or 8.1 s.

**Cause.** Only whole segments told an origin that the writer reached no other. Without that, an origin whose peer did not answer waited for two segment durations of silence.

**Fix.** Uploads of parts carry the same flag. A writer of parts also counts as stopped after 2 s without a part, upload or report, whatever its segment duration.
That alone left 5.3 s and 3.9 s, because the standby repeated the dead origin's last refusal for two segment durations. With parts, it now does so for 2 s.

**Cost.** With long segments, an origin that is cut off from the writer and its peer now lets the standby on its side start after 2 s, as it did with 1 s segments. A publisher of the previous release omits the flag, which then keeps its value.

**Test.** `TestTakeoverOfPartsWithoutThePeerDoesNotDependOnTheSegmentDuration` in `internal/replication/replica`. `TestRefusalContestsATakeoverOfPartsForTwoSeconds` in `internal/replication/writer`. The simulation sends the flag too.
