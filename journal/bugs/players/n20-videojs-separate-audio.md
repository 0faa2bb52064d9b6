# N20: video.js never started on a stream with a separate audio playlist

**Found by** an independent tester, which is a model.

**Symptom.** With whole segments and a full window, video.js loaded video at the live edge and audio that was 27 s older, and showed no frame.

**Cause.** The [quick start of a script](../../design/players/startup.md) shortened only the variants' playlists, with `?from=MSN`. video.js takes the first entries of all playlists for the same media time.

**Fix.** A stream with any separate audio, video or subtitle playlist gets complete playlists of whole segments. Shortening those too was rejected, because their cuts need not agree with the video's.

**Cost.** On such streams Shaka Player loses the quicker start, which the earlier measurement put at 0.8 s on a household line. It was not measured again.

**Test.** `TestScriptsVariantAndAlternatePlaylistsBeginTogether` in `internal/delivery`.
