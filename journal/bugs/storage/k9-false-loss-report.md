# K9: a restarted publisher reported published MSNs as lost

**Found in** the project's own journal ([promise traces](../../design/testing/promise-traces.md)), and reproduced in a unit test. With real processes, it needs a spool that was full at the crash: ea79850 then reported one, and the fix none.

**Cause.** The origins' confirmations did not survive a restart. If another writer has meanwhile moved the origins' window past a full spool, nothing confirms it again, and the first new segment
evicts the oldest with a report.

**Fix.** An origin remembers the newest MSNs that it has stored from each of the stream's last eight publishers, also across its own restart, and a grant names those of the claimant. The writer reports only what lies above them,
so a segment that really reached no origin is still reported.

**Rejected by reading.** Saving the confirmations in the spool's state needs an fsync for every segment, or else misses the last ones before a crash.

**Cost.** The optional fields `receipts` in an origin's `state.json` and `published_msns` in a grant, which the earlier release ignores. If the granting origin never stored those segments, as after the replacement of its disk,
the report still appears, with its condition "unless an earlier process uploaded them".

**Tests.** `TestRestartedWriterReportsNoLossOfExpiredSegments` in `internal/replication/writer`, and `TestGrantNamesTheClaimantsLastPublishedMSNAfterItHasLeftTheWindow` in `internal/replication/replica`.
