# N188: an edge with room refuses joins of a small stream

**Found by** independent testers, which are models.

**Open.** It is a regression of the fix of [N168](n168-reserve-of-unequal-edges.md), and no fix has been tried.

**Symptom.** Two equal edges had no limits. Twelve viewers of one played a large stream, and 2,500 of a small one joined at the other's own URL. It admitted 814 and 998 of them, with a reported headroom above 11,000.

**Cause.** An edge admits only as many viewers as fit in the others' reserves, but those count viewers of the other edges' mean bitrate. The reports need a rate as well as a count.

**Why the fix of N168 stays.** Without it, watching viewers lose the stream when a larger edge fails. With it, a join is refused with `Retry-After`. A limit on any edge turns the rule off.

**Test.** `TestEdgeAdmitsLightViewersBesideAnEqualEdgeWithHeavyOnes` in `internal/routing`, as an expected failure.
