# N344: hls.js with parts froze when it was sent to the CDN

**Found by** an independent tester, which is a model.

**Symptom.** The edge failed, and the full backup redirected the player to the CDN. The segrelay player froze for 14 to 15 s, and default hls.js for 11 to 13 s.

**Cause.** An edge lists four segments for a script of parts, and `/cdn/` listed 30, so `EXT-X-MEDIA-SEQUENCE` fell. hls.js gave the older segments negative times, and lost that offset at a delta update.

**Fix.** That of [N335](n335-shaka-freezes-behind-a-cache.md). In one run each of the tester's scenario, the segrelay player, hls.js, Shaka Player and video.js did not freeze.

**Test.** `TestScriptGetsTheSamePlaylistWithPartsFromACacheAndFromAnEdge` in `internal/delivery`.
