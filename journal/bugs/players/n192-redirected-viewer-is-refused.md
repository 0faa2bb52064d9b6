# N192: a redirected viewer got 410 for the variant that it was playing

**Found by** the long promise check, with seeds 27001 and 27004. ea79850 had no such refusal. It was a regression of the fix of [N23](../capacity/n23-switches-use-reserve.md).

**Symptom.** During a rolling restart, a viewer received a segment, was redirected to another edge, and got `410 switch-held` there for the same variant.

**Cause.** The three traced viewers had played a lower variant from the target, and had left it 4 to 7 s earlier by a switch, because a player uses the listed URL for a variant that has not been redirected.
The target still had that variant reserved, so the higher one counted as a switch, which may not use the reserve.

**Fix.** One rule covers this and [N191](n191-stale-variant-refuses-viewer.md): a request is a switch only if an edge knows that the viewer's latest segment was lower.

- A redirect carries `segrelay-played`, the MSN of the latest segment, if that was of the requested variant or a higher one. The target treats the viewer as arriving unless it has served a later segment, so a remembered URL admits no later switch.
- A session that has requested no variant for its idle timeout counts as arriving, even if its audio has kept it active. That covers a failover, which has no redirect.

**Cost.** One more query parameter, which the previous release ignores and does not send. Without a redirect, a viewer who returns within the idle timeout of an upward switch on another edge is still held to the variant that it played before that switch.

**Tests.** `TestRedirectedViewerKeepsItsVariantWhereItsSessionIsStillActive` and the others in `internal/delivery/redirected_variant_test.go`. [The long runs](../../design/testing/promise-traces.md) are recorded separately.
The join that lacked 720p in one of them was [N195](../storage/n195-oversized-segment-ends-reservation.md).
