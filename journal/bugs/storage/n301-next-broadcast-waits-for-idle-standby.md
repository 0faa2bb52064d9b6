# N301: the next broadcast waited for a standby that had claimed the ended stream

**Found by** an independent tester, which is a model.

**Symptom.** After `stream end`, the standby's encoder ran on for a while. The first 4 s segment of the next broadcast, on the other publisher, was listed 12.3 s after its upload.

**Cause.** The standby claimed the ended stream and delivered nothing. A lease is extended by the claimant's own pause, in case their common source resumes, unless its writer has ended. The standby's new lease did not know of that end.

**Fix.** A lease inherits the end until its writer delivers. The tester's script then lists that segment after 0.3 s.

**Test.** `TestNextBroadcastDoesNotWaitForAStandbyThatClaimedTheEndedStream` in `internal/replication/lease`.
