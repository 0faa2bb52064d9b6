# N205: an earlier EXT-X-ENDLIST ended the next encoder's stream during an outage

**Found by** an independent tester, which is a model.

**Symptom.** An encoder sent the tag and restarted without one of its playlists. Its next outage ended the stream.

**Cause.** Once all playlists were silent, the tag of any one counted.

**Fix.** It counts only if no encoder process has started since, no other playlist has gone on for three target durations, and it is not a second encoder's.

**Cost.** None.

**Test.** `TestEarlierEndListDoesNotEndAnOutage` in `internal/ingest/hlspush`. The reproduction passes.
