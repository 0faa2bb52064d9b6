# N228: a variant that a quick restart added joined the previous run

**Found by** an independent tester, which is a model.

**Symptom.** The new variant was listed over 0.2 s before the existing one. Its first segment was in the old discontinuity sequence, and both variants got gaps.

**Cause.** A late playlist waited only 0.2 s for a sign of a restart.

**Fix.** The wait of N225 applies with a multivariant playlist too, and every new run takes the playlists without media that began after the previous run's last listing.

**Failed attempt.** The wait first ended by the new playlist's own segment duration, so audio that trailed longer video segments started a run. `TestGeneratedEncodersLoseNothing` found that, and `TestRenditionThatTrailsLongerSegmentsStartsNoRun` covers it.

**Cost.** As for N225.

**Test.** `TestVariantThatARestartAddsJoinsTheNewRun` in `internal/ingest/hlspush`. The reproduction passes in its three modes.
