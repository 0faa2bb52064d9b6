# K23: native players freeze at a discontinuity, or end after a pause

**Found by** the project's own player tests.

## GStreamer with fMP4: bounded, still open

It froze for as long as the timestamps jumped when a pushing encoder restarted them: 14.9 s of 16 s in the test, and so for hours after a long run. The test also requires that it resumes.
ffmpeg with separate audio froze for at most 2.4 s at a restart with MPEG-TS or fMP4, and resumed after an outage of 30 s. `TestPlayersContinueAfterEncoderInterruption` now includes it in those cases (long mode).
With default options, transcoding or copying, it froze for at most 2.2 s in one run. Why it [once froze for 15 s](../../design/players/reload-timeout.md) was not examined.

**Cause,** in the source of the tested 1.22.0. `gst_hlsdemux_handle_internal_time` computes a new `presentation_offset` at the discontinuity. Only `gst_adaptive_demux2_stream_prepare_segment` applies it, and
`compute_segment` asks for that only when a stream is prepared, selected or restarted. The only restart that a server can cause is the seek after the player has lost its position in the playlist.

These answers came from a scripted server, with 1 s segments and a jump of 20 s, in one run each:

| Answer | Freeze |
|---|---|
| The ordinary playlist | 19.9 s |
| Only the entries from the discontinuity on, at consecutive MSNs or dates | 18.9 to 19.1 s |
| A playlist that skips a segment or MSNs, with one or two entries | Until the end of the run |
| A playlist that skips a segment, with three or four entries | 3.5 s |

An error or `EXT-X-ENDLIST` ends playback, and shifted timestamps are not the bytes that the origin accepted.

**Fix.** GStreamer's playlist stops before a jump of over seven segment durations until four segments follow it, and then begins with the second of them. With ffmpeg restarting, the freeze is 6.9 to 7.5 s, also with
separate audio, and 5.8 to 6.8 s beyond an outage of 30 s.

**Still open.** That is above the promised 6 s. The player needs three entries after the skipped one, so no playlist can come earlier. Encrypted segments hide their timestamps, and still freeze it.

**Cost.** GStreamer misses the segment after such a jump. An edge parses two segments for each discontinuity when it renders that player's playlist.

**Test.** `TestGStreamerContinuesWhenPushedTimestampsRestart` in `test/players` requires a freeze of at most 12 s, and is expected to fail at 6 s. `TestGStreamerSkipsOneSegmentOnlyAtAJumpOfTimestamps` is in `internal/delivery`.

## mpv with fMP4 and separate audio: open

A tester (a model) restarted the documented fMP4 encoder after 20 and 37 s, and mpv froze for 21 and 39 s, as with ea79850. We infer that libavformat reads the playlist with the lowest timestamp, and starves the other until the new timestamps pass the old ones.
No fix was tried. The bytes cannot be changed, and continuous timestamps avoid the jump. `TestMPVContinuesWhenTimestampsOfSeparateAudioRestart` in `test/players` is expected to fail.

## Chromium's player: fixed

It ended after a pause that began during a reload and lasted for one to two segments.

**Cause,** from `hls_rendition_impl.cc`, `segment_stream.cc` and the request logs. The reload queues a segment, which the paused player does not load. At the resume, `ResetExpectingFutureManifest` empties the queue but keeps
`highest_segment_index_`, so that segment is never queued again. The player then seeks one target duration beyond the pause, and ended whenever its reload had only one new segment.

**Wrong guess:** we blamed the hole that the dropped segment leaves, which no server could avoid. But pauses of 1.9 to 3.5 s left the same hole, and the player survived them with two new segments.

**Fix.** If the player has not requested the last segment of its previous playlist, its reload waits for two new ones. Before, six players ended at their first such pause of 1.1 to 2.1 s. Afterwards six players survived four pauses each.

**Cost.** Such a resume takes up to one segment longer.

**Tests.** `TestReloadOfChromiumWaitsForTwoSegmentsAfterItDroppedOne` in `internal/delivery`, and `TestChromiumResumesAfterAPauseDuringAReload` in `test/players` (long mode).

A tester found that GStreamer also freezes for the whole jump, 24 s in two of three runs, if only one variant's encoder restarts from 0 while the player has been redirected to its sibling. No fix was tried.
