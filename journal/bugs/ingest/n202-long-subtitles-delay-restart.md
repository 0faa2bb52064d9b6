# N202: long subtitle segments delayed a restart with other names

**Found by** an independent tester, which is a model. The fix of N119 caused it.

**Symptom.** With 1 s video and 10 s subtitles, the video of an encoder that restarted in a new directory was published up to 14 s after its upload.

**Cause.** The old ladder counted as live for 1.5 times the longest target duration of any playlist.

**Fix.** The shortest segments that were on time decide whether a ladder is live. The wait after a replaced section or key uses its own playlist's target duration. The silent playlists of an earlier run no longer count for any timeout, because seed 1 of the long check of successive broadcasts showed that they delayed a stream's end.

**Cost.** None.

**Test.** `TestLongSubtitlesDoNotDelayARestartWithOtherNames` and `TestLongSegmentsOfAnEarlierBroadcastDoNotDelayTheEnd` in `internal/ingest/hlspush`. The reproduction's delay is 0.2 s.
