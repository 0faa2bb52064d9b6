# N191: a remembered variant refused a viewer, and without it a resumed session took the reserve

**Found by** reading the code for the cause of [N192](n192-redirected-viewer-is-refused.md), and shown with three handlers in a unit test. It was a regression of the fix of N126.

**Symptom and cause.** A viewer that failed over got `410 switch-held` for the variant that it was playing. Its home or backup remembered a lower one from an earlier visit, and the viewer had since switched on a third edge.

**First attempt.** Only an edge on which the session was playing could show that a request is a switch. A session that paused beyond its idle timeout could then resume with any variant, in the reserve.

**Fix.** A remembered variant counts if the viewer cannot have played a higher one since. That holds while the player keeps reloading its playlist, as a paused one does.
After a silence it holds for 30 s on the edge of the join, if the session's URLs each lead to one edge, neither listed edge has forwarded it, and the backup answers that it has served nothing higher.

**Limit.** After a silence, the fix covers only a session on the edge of its join, whose URLs each lead to one edge. It does not apply behind a load balancer or with a `shared_url`, where any edge may have served the viewer.

**Cost.** A session that may have played elsewhere still resumes with any variant, since it looks like a failover, and refusing a watching viewer is the worse error.
If a viewer leaves its home, switches upward, and returns within 30 s while its backup has restarted and is healthy again, it is held to its earlier variant. That follows from the code and was not run.

**Protocol.** The `coverage` call has the further answers 204 and 409. The previous release answers 404, which keeps a variant that is only remembered from counting.

**Tests.** `TestSessionResumesInTheReserveOnlyWithItsPreviousVariant`, whose session now comes from a real join, `TestPausedPlayerThatReloadsDoesNotSwitchIntoTheReserve`,
`TestViewerWhoSwitchedOnAThirdEdgeKeepsItsVariant` and `TestIdleSessionThatMayHavePlayedElsewhereGetsAnyVariant` in `internal/delivery`.
