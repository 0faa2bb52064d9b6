# N398: a takeover replays an outage if the encoder waits for each response on a new connection

**Found by** an independent tester, which is a model. It is what remains of [N177](n177-backlog-replayed-at-takeover.md).

**Symptom.** A publisher was down for 12 s behind its socket unit, and the writer stopped as soon as it was back. Viewers saw 11 to 12 s twice with a round trip of 70 ms, and 9 s with 30 ms.

**Cause,** from reading. Only the first upload has waited in the listen backlog. The others are dated at their arrival, and the takeover begins 0.2 s later, before the burst is complete.

**No fix was tried.** The takeover would have to wait until media arrives no faster than real time. In a rolling restart, let the encoder catch up before the other publisher stops.

**Test.** `TestTakeoverDoesNotReplayTheBacklogOfABlockingEncoder` in `internal/ingest/hlspush` is expected to fail.

**Fixed** by [one time axis](../../design/storage/one-time-axis.md): the takeover waits while late media arrives faster than real time. The test is a plain one. The case was not run again with real processes.
