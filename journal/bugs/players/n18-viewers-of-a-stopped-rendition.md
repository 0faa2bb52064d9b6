# N18: a rendition that stopped or left the ladder froze its viewers, with status 200

**Found by** two independent testers, which are models.

**Symptoms.** After an encoder restarted without a rendition, that playlist got 64 gaps and then never changed, and its edge kept probing other parents. After a restart with other
playlist names, all eight players froze. When one connection of an RTMP ladder was killed, the segrelay player and mpv froze.

**Causes.** Delivery served any playlist that it held, and left the switch to the player. The failover policy awaited the next record of a rendition that had none. The segrelay player's
`shouldRetry` accepts every error without a response, so hls.js retried a gap instead of choosing another level.

**Fix.** A gap whose multivariant playlist omits its own rendition marks that rendition as withdrawn, so the publisher and the format are unchanged. The policy does not await it.
For a withdrawn or stopped rendition, a player that can switch gets 410, and any other a redirect to the nearest replacement ([the table](../../../docs/players.md#when-one-rendition-stops)).
The segrelay player also switches on two gaps by itself, because an edge cannot identify it over plain HTTP.

**Rejected and failed.**

- An end record for the removed rendition would tell its viewers that the broadcast is over.
- The redirect alone ended Shaka Player with error 1001. With content steering it resolves segment URIs against the old playlist's URL. A withdrawn rendition's directory therefore also serves the
  stream's other segments, whose names hold a digest. The names of parts do not, so a script's redirect adds `segrelay-replacement`, and that playlist names each part's directory.
- GStreamer froze after the redirect to a renamed variant. Its log shows a failed search for an entry that both playlists share. While the old playlist has media, it therefore gets those entries
  followed by the new ones. After a second change of names there is no such playlist, and it gets 410.

**Result.** In one run with all eight players, each played on after the higher rendition's encoder was killed. After a restart with other names, all but GStreamer did.
With the joined playlist GStreamer does too, and so do hls.js, Shaka Player and video.js with parts (`TestPlayersFollowARenamedRendition` in `test/players`, long mode, one run). Without the parts' directory, Shaka Player froze.
The segrelay player's own switch was checked in Chromium with the 410 disabled, and has no automated test.

**Cost.** A redirected player makes two requests for each reload. ffmpeg records the replacement's pictures in place of the stopped variant's.

**Tests.** `TestGStreamerGetsTheOldEntriesBeforeThoseOfARenamedVariant`, `TestRedirectedScriptGetsPartsWithTheirDirectory`, `TestViewersLeaveAStoppedVariant` and `TestViewersLeaveARenditionThatLeftTheLadder` in `internal/delivery`, and `TestRenditionThatLeftTheLadderIsNotAwaited` in `internal/upstream`.
