# N356: origins that cannot reach each other each count only their own subtree (open)

**Found by** an independent tester, which is a model.

**Symptom.** Only the link between the origins failed. The peak and the curve of 40 viewers were 20, also after the link had healed. With `max_sessions_per_subject: 1`, one session played in each origin's subtree.

**Cause.** A relay sends its summaries only to its parent, and they reach the other origin only over that link. `Figures.Merge` takes the maximum of the two partial sums.

**Attempt, not kept.** Every relay sent its summaries on all its watches. With real processes, the peak was then 40, and one session played.
But that duplicates the reports in every tier, also without a fault, and an origin uses the positions in summaries for its leases and its recovery. Neither effect was tested at full size.
A narrower fix sends only the audience reports, and only to an origin that lacks its peer's. That changes the protocol, and was not tried.

**Test.** `TestPeakIncludesBothSubtreesAfterTheOriginsWereSeparated` in `internal/audience` is an expected failure. It delivers the reports as the relays do, so a fix in the relays must replace it.
