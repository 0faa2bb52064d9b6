# N330: a cache's delta update skipped entries that the player never had

**Found by** a tester, which is a model.

**Symptom.** After a publisher's pause of 11 s, default Shaka Player behind the sample nginx stayed frozen for about 19 s more.

**Cause.** The backlog added over six segments at once. A session's reload then gets the whole playlist, but `/cdn/` always answered `_HLS_skip` with a delta update.

**Fix.** Both routes use the same condition.

**Test.** `TestSharedDeltaUpdateSkipsNoEntryThatThePlayerLacks` in `internal/delivery`.

**Cost.** Such a response is longer.
