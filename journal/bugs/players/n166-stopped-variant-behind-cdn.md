# N166: through a CDN, a stopped variant froze ffmpeg and mpv

**Found by** independent testers, which are models.

**Symptom.** One encoder of a ladder was killed. Through a sample cache, ffmpeg and mpv got 30 s of gaps and then ended; from an edge they continue within 3 s.
With two variants of equal bitrate and resolution, Shaka Player and the segrelay player also froze for 27 s.

**Cause.** Under `/cdn/` only the URL identifies a player, and there was no name for these.

**Fix.** The redirect to the CDN adds `?player=ffmpeg`, which selects the redirect from a stopped variant. The tester's script links directly to the CDN. A copy that adds the parameter for those two players passes.

**Cost.** Each cache holds one more copy of the playlists. Segments are shared as before.

**JavaScript players** got gaps from a CDN, where an edge answers 410. They froze because they had [merged the two variants](n224-identical-variants-are-merged.md), which no longer happens.
The redirect also adds `?player=script` for them, which selects the 410, because hls.js never loads a gap in a playlist with parts. That costs one more copy of the playlists.
Through the sample Varnish, the segrelay player, Shaka Player, hls.js and video.js all played on without a freeze, with the parameter and without it, in one run each. Before, the first two stayed frozen.

**Tests.** `TestFFmpegLeavesAStoppedVariantThroughACDN` and `TestScriptIsRefusedAStoppedVariantThroughACDN` in `internal/delivery`.
