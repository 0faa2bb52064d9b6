# N162: GStreamer froze if it joined at a broadcast's first segment

**Found by** an independent tester, which is a model.

**Symptom.** GStreamer 1.22.0 joined while the playlist had one segment, and once with two. It showed less than a second of video, and no error.

**Cause.** By its source, `hlsdemux2` drops its current segment at the end of a live playlist, and then aligns the next playlist with the previous one. The loop of `gst_hls_media_playlist_sync_to_playlist`
(`ext/adaptivedemux2/hls/m3u8.c`) stops before index 0, so a playlist of one segment never matches. The freeze with two segments was not traced.

**Fix.** An edge holds GStreamer's join, also under `/cdn/`, until every running rendition lists three segments. The hold ends after 14 s, because `souphttpsrc` times out after 15 s.
With 2 s segments the reproduction now plays after 4.5 s (3 of 3 runs).

**Cost.** Such a join starts up to two segments later. With segments over 7 s it may start with two, and with one if the encoder stops after its first segment.

**Test.** `TestJoinOfGStreamerWaitsForThreeSegments` in `internal/delivery`.
