# N264: a return to longer segments still replaced a healthy writer

**Found by** an independent tester (a model), with real processes, as a remainder of [N222](n222-longer-segments-cause-takeover.md).

**Symptom.** Both encoders restarted with segments of 3, 1 and again 3 s, without an end of the stream. In the third run the standby took over.

**Cause.** The lease's measurement started again only if the target duration rose, and that does not fall before the stream ends.

**Fix.** It also starts again at a discontinuity whose segment is over 1.5 times the median, and within the target duration. The tester's reproduction has no takeover.

**Cost.** If such a segment is a single one, a crash within the next two segments is noticed after twice the target duration.

**Test.** `TestLeaseFollowsLongerSegmentsAfterADiscontinuity` in `internal/replication/replica`.
