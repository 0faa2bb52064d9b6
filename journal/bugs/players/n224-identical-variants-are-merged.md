# N224: JavaScript players could not leave a variant whose attributes equal another's

**Found by** a tester, which is a model, as a lead: hls.js stopped on a 410.

**Symptom.** Two RTMP encoders sent the same clip as one ladder, and the first was killed. From an edge, default hls.js was still frozen 13 s later, and the segrelay player froze for 4.8 s until it had joined again.
[Through a CDN](n166-stopped-variant-behind-cdn.md), the segrelay player and Shaka Player stayed frozen.

**Cause.** The players take such variants for copies of one. Shaka Player 5.3.8 groups them in `HlsParser.groupTagsByKey_`, unless content steering has given each a `STABLE-VARIANT-ID`. hls.js 1.7.4 ignores that attribute.
A 410 or a gap then leaves the player no other variant to switch to.

**Fix, for a CDN.** Under `/cdn/`, each further variant with the same `BANDWIDTH`, `RESOLUTION`, `FRAME-RATE`, `CODECS` and audio group gets a `BANDWIDTH` that is 1 lower. The first thereby stays the preferred one.
All four JavaScript players then played on without a freeze through the sample Varnish, in one run each.

**Cost.** Those playlists differ from the encoder's attribute by 1 bit/s.

**Undone.** db6364e did the same in a script's join, and the players continued there too. But an edge's join [keeps the encoder's values](../../../docs/players.md#when-one-rendition-stops).

**Fix, on an edge.** A script's join adds `VIDEO-RANGE=SDR` to each further identical variant that declares no range. That is the attribute's default. hls.js has its text in the key of a level, and uses the default everywhere else.
Default hls.js, Shaka Player and video.js then froze for at most 0.6 s in one run. `HDCP-LEVEL=NONE` was rejected by reading: hls.js sorts its levels by that attribute first, so the variant would rank above all higher ones.

**Still open.** A third identical variant is merged with the second, and variants that declare a `VIDEO-RANGE` with each other. The key's other attributes have no default that could be added.

**Tests.** `TestIdenticalVariantsGetDistinctBandwidthsOnlyOnRequest` in `internal/playlist`; `TestCachesGetIdenticalVariantsSeparated`, `TestScriptCanTellIdenticalVariantsApartOnAnEdge` and the expected failure
`TestScriptCanTellThreeIdenticalVariantsApartOnAnEdge` in `internal/delivery`; `TestPlayersLeaveAStoppedVariantThatEqualsAnother` in `test/players` (long mode).
