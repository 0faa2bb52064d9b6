# N219: after a restart with other names, the variants stayed one MSN apart

**Found by** an independent tester, which is a model. The fix of N119 caused it.

**Symptom.** The variant that was listed first continued the old run with one segment and several gaps, and without dates stayed one MSN below its sibling.

**Cause.** A new run took only the playlists that began within 0.2 s before the one that started it. Withheld playlists are identified together, in the order of their names.

**Fix.** A run with new names takes every playlist without media that began after the previous run's last listing.

**Cost.** None.

**Test.** `TestVariantsOfARestartWithOtherNamesShareTheirRun` in `internal/ingest/hlspush`. The reproduction passes in its three modes.
