# N191: a viewer got 410 for the variant that it was playing

**Found by** the long promise check, seven times with seed 27001 and once with 27004. It was a regression of the fix of N126.

**Symptom.** During drains and failovers, a viewer that had just received a segment from one edge got `410 switch-held` for the same variant from the next.

**Cause,** read from the code. The session's home or backup remembered a lower variant from an earlier visit, and the viewer had since switched on a third edge.

**Fix.** Only an edge on which the session is playing can show that a request is a switch. A remembered variant can only admit one.

**Open.** A session that pauses beyond its idle timeout can again resume with any variant, in the reserve. Refusing a watching viewer is the worse error.

**Tests.** `TestViewerWhoSwitchedOnAThirdEdgeKeepsItsVariant`, and the expected failure `TestSessionResumesInTheReserveOnlyWithItsPreviousVariant`, in `internal/delivery`.
