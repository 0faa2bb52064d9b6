# N319: a pull that started between two broadcasts kept the first one's ladder for 30 s

**Found by** a tester, which is a model. It is a side effect of the fix of [N300](n300-pull-restart-revives-ended-stream.md), and was in no release.

**Symptom.** A variant that the next broadcast added was offered 30 s late.

**Cause.** A pull fetches the multivariant playlist again when a playlist that it has relayed restarts. One that waits for progress has relayed none.

**Fix.** The first progress triggers that fetch too.

**Test.** `TestKnownStreamGetsTheLadderOfItsNextBroadcast` in `internal/ingest/hlspull`. The tester's script passes.

**Cost.** One more request at the start of a pull.
