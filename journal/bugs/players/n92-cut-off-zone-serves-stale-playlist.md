# N92: the edges of a cut-off zone served a frozen playlist with 200

**Found by** an independent tester, which is a model.

**Symptom.** A zone with one regional and one edge lost its peer connections to all other nodes. After 40 s its edge was 40 segments behind, passed its health checks and admitted joins, while its backup was live.

**Cause.** Any parent that sent heartbeats counted as healthy. That is right when both origins are down, and nothing told the two cases apart. Nothing in the tree can: the zone hears from nobody in either.

**Fix.** A relay announces `lacks_origin` while no watched node leads to a ready origin. After 1.5 s in that state without an advancing stream, an edge asks up to three other edges on their public URLs,
preferring other zones. If one reaches an origin, the edge is isolated as if it had no parent.

**Protocol.** The field and the signed call `upstream/` are new. Earlier releases ignore the field and answer the call with 404, which isolates nobody. [The upgrade](../tree/n43-interrupted-cut-through.md) was tested.

**Cost.** While both origins are down, each edge sends about six calls a second. An edge that cannot reach another one's public URL still serves its frozen playlist.

**Tests.** `TestNodeBelowCutOffParentsIsIsolatedOnlyIfTheFaultIsLocal` in `internal/failover`, and `TestCutOffIsLocalOnlyWhileAnotherEdgeReachesAnOrigin` in `internal/delivery`.
