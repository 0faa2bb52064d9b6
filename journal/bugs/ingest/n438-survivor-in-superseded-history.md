# N438: the survivor of two runs at equal numbers was never published again

**Found by** an independent tester, which is a model, with ffmpeg on real processes, in one of two runs of the scenario.

**Symptom.** Two encoders with numbers from the clock overlap, the publisher restarts, and the newer encoder ends. Each later segment of the older one was reported as not uploaded, and the stream stopped.

**Cause.** The restarted publisher had one history for both, with the newer run's timestamps. That run's `EXT-X-ENDLIST` overtook its previous playlist and started another history. The older run's playlists
extended the superseded one, whose clock its bodies broke. Only the newest history could be split at such a break.

**Fix.** A superseded history is split too, if it lists a segment after the newest has ended. With uploads reordered by up to 2 ms, 36 of 300 seeds stopped before, and none after.

**Test.** `TestSurvivorOfTwoRunsInOneHistoryIsPublished` in `internal/ingest/hlspush`.
