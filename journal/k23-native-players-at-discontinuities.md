# K23: native players freeze at a discontinuity, or end after a pause

**Found by** the project's own player tests.

## GStreamer with fMP4: open

It freezes when a pushing encoder restarts its timestamps: 14.9 s of 16 s. The test also requires that it resumes.
ffmpeg with separate audio froze for at most 2.4 s at a restart with MPEG-TS or fMP4, and resumed after an outage of 30 s. `TestPlayersContinueAfterEncoderInterruption` now includes it in those cases (long mode).
With default options, transcoding or copying, it froze for at most 2.2 s in one run. Why it [once froze for 15 s](reload-timeout.md) was not examined.

**Cause,** in a revision of `hlsdemux2` and `adaptivedemux2` whose version was not compared with the tested 1.22.0. `gst_hlsdemux_handle_internal_time` computes a new `presentation_offset` at the discontinuity. Only
`gst_adaptive_demux2_stream_prepare_segment` applies it, and `compute_segment` asks for that only when a stream starts or restarts. The frames keep the old offset.

| Answer | Result |
|---|---|
| A playlist that shares no entry with the previous one, so that the player loses its position and restarts | It [froze](n18-viewers-of-a-stopped-rendition.md) on such a playlist after a change of names |
| An error, or `EXT-X-ENDLIST` | It ends |
| Shifted timestamps, or an edit list in the initialization section | Those are not the bytes that the origin accepted |

**Test.** `TestGStreamerContinuesWhenPushedTimestampsRestart` in `test/players`, expected to fail.

## Chromium's player: fixed

It ended after a pause that began during a reload and lasted for one to two segments.

**Cause,** from `hls_rendition_impl.cc`, `segment_stream.cc` and the request logs. The reload queues a segment, which the paused player does not load. At the resume, `ResetExpectingFutureManifest` empties the queue but keeps
`highest_segment_index_`, so that segment is never queued again. The player then seeks one target duration beyond the pause, and ended whenever its reload had only one new segment.

**Wrong guess:** we blamed the hole that the dropped segment leaves, which no server could avoid. But pauses of 1.9 to 3.5 s left the same hole, and the player survived them with two new segments.

**Fix.** If the player has not requested the last segment of its previous playlist, its reload waits for two new ones. Before, six players ended at their first such pause of 1.1 to 2.1 s. Afterwards six players survived four pauses each.

**Cost.** Such a resume takes up to one segment longer.

**Tests.** `TestReloadOfChromiumWaitsForTwoSegmentsAfterItDroppedOne` in `internal/delivery`, and `TestChromiumResumesAfterAPauseDuringAReload` in `test/players` (long mode).
