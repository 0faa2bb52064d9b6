# N54: one refused join made empty edges refuse every `/join`

**Found by** an independent tester, a model. A second stream declared a `BANDWIDTH` above `max_bandwidth`. After one request for it, two empty edges answered every `/join` of a small stream with `503 no-edge`, and `/healthz` with `503 full`.

**Cause.** An edge called itself full if the latest join did not fit, whatever its stream. `/join` asks for room before it tries admission, so nothing replaced that join.

**Fix.** A refused join defines the edge's room only if it needs at most a tenth of what is reserved. A `/join` for a smaller stream that the edge holds defines it before routing decides. A change of `max_bandwidth` resets it.

**Cost.** An edge may pass `/healthz` while it refuses a stream of which fewer than ten viewers would fit.

**Test.** `TestRefusedJoinOfALargerStreamLeavesTheEdgeOpen` and `TestEdgeThatIsFullForALargerStreamAdmitsASmallerOne` in `internal/delivery`.
