# N191: a viewer got 410 for the variant that it was playing

**Found by** reading the code for the cause of [N192](n192-redirected-viewer-is-refused.md), which it turned out not to be, and shown with three handlers in a unit test. It was a regression of the fix of N126.

**Symptom and cause.** A viewer that failed over got `410 switch-held` for the variant that it was playing. Its home or backup remembered a lower one from an earlier visit, and the viewer had since switched on a third edge.

**Fix.** Only an edge on which the session is playing can show that a request is a switch. A remembered variant can only admit one.

**Open.** A session that pauses beyond its idle timeout can again resume with any variant, in the reserve. Refusing a watching viewer is the worse error.

**Tests.** `TestViewerWhoSwitchedOnAThirdEdgeKeepsItsVariant`, and the expected failure `TestSessionResumesInTheReserveOnlyWithItsPreviousVariant`, in `internal/delivery`.
