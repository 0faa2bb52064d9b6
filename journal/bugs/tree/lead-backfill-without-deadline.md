# Lead: backfill had no deadline

**Found by** an independent tester, which is a model. Reproduced and fixed.

**Symptom.** A stream had ended, and a cold edge's parent sent at 20 or 50 kB/s while its fallback was healthy. The join got `503 upstream-timeout` after 8 s, and the edge never failed over.

**Cause.** Only the record after the head had a deadline. An ended stream has none, and its end record is too small to show a slow link.

**Fix.** While no stream is timely, one older record of every rendition together has the deadline of a loading stream, with the same backoff. A deadline for each
record alone missed the link of 50 kB/s. A timely stream shows that the parent works, and backfill then yields to it as before.

A first version also left a parent that had sent nothing for about 0.5 s. Such a parent may be fetching the record itself, so that fetched it twice, and `TestConcurrentMissesFetchOnce`,
which withholds the response for about that long, failed now and then. Only arriving bytes now have the deadline. A hung parent is left for its silence, and a fetch without bytes has its timeout.

**Cost.** A node whose own link is slow repeats a few fetches of an ended stream before its backoff has grown.

**Tests.** `TestSlowBackfillOfAnEndedStreamFailsOverAndBacksOff` and `TestBackfillThatWaitsAtAHealthyParentIsNotFetchedAgain` in `internal/failover`.
