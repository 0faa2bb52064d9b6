# N492: a cancelled future date range stays listed

**Open. Found by** reading the model of [date ranges](../../design/ingest/date-ranges.md).

An encoder cancels a scheduled interstitial by removing its tag. The sequencer cannot tell that from a tag that has left the encoder's window with its
segment, so it lists the range until its end, and players play it. `TestCancelledFutureRangeLeavesThePlaylist` shows it.

A fix has two parts. The input must notice that a tag has gone while the segment that it came with is still listed. And the playlist must drop a
line, which a published record does not allow, so the range could leave only with that record.
