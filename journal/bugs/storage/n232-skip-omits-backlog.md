# N232: a second takeover with a skip omitted the standby's backlog

**Found by** an independent tester (a model), with real processes.

**Symptom.** A writer was cut off and replaced with a skip of MSNs, and later took over with a skip itself. The origins were 40 ms away. Every viewer missed 1 s, which the origin held but never listed.

**Cause.** An origin that is a playlist behind a later epoch gets the newest segment first, which is right [after a split](n133-healed-site-replays-outage.md). A skip makes every origin look like that.
It usually did no harm, because the first upload began before the second segment was sealed. Here the upload of an old spooled segment delayed it.

**Fix.** An origin that holds nothing beyond the grant's heads gets the new epoch in order, until that has filled a playlist. In two runs of the tester's reproduction none of eight viewers missed media, against four of four before.

**Cost.** An origin that returns within that time lists the epoch from its start.

**Test.** `TestBacklogAfterASkipIsUploadedInOrderToAnOriginThatHasWaitedForIt` in `internal/replication/writer`.
