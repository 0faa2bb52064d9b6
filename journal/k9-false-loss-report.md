# K9: a restarted publisher reports published MSNs as lost

**Found in** the project's own journal ([promise traces](promise-traces.md)), and reproduced in a unit test. **It is open.**

**Cause.** The origins' confirmations do not survive a restart. If another writer has meanwhile moved the origins' window past a full spool, nothing confirms it again, and the first new segment
evicts the oldest with a report.

**Not built, for lack of time.** The spool's state could hold the first MSN that has stayed unconfirmed for a second, so that the next process reports only from there.
Dropping the report without that would hide real losses.

**Test.** The expected failure `TestRestartedWriterReportsNoLossOfExpiredSegments` in `internal/replication/writer`.
