# N166: through a CDN, a stopped variant froze ffmpeg and mpv

**Found by** independent testers, which are models.

**Symptom.** One encoder of a ladder was killed. Through a sample cache, ffmpeg and mpv got 30 s of gaps and then ended; from an edge they continue within 3 s.
With two variants of equal bitrate and resolution, Shaka Player and the segrelay player also froze for 27 s.

**Cause.** Under `/cdn/` only the URL identifies a player, and there was no name for these.

**Fix.** The redirect to the CDN adds `?player=ffmpeg`, which selects the redirect from a stopped variant. The tester's script links directly to the CDN. A copy that adds the parameter for those two players passes.

**Cost.** Each cache holds one more copy of the playlists. Segments are shared as before.

**Open.** JavaScript players get gaps from a CDN, where an edge answers 410. They leave by themselves unless the other variant has the same bitrate and resolution. A name for them was not tried.

**Tests.** `TestFFmpegLeavesAStoppedVariantThroughACDN`, and the expected failure `TestScriptIsRefusedAStoppedVariantThroughACDN`, in `internal/delivery`.
