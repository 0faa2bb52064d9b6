# N320: video.js can stop loading separate audio after an edge crash

**Found by** a loop of `TestVideoJSKeepsItsLanguageWhenItsEdgeCrashes`, which failed in one of 22 runs. **Open,** but now rare.

**Symptom.** With parts and a second audio language, the player moved to its backup edge and played. It then froze, and reloaded only its video playlist. The one player that was observed for longer had not resumed after 45 s.
The test usually ends before the buffer is empty. Observed for 12 s, 9 of 24 players froze, with and without the documented settings.

**Cause,** in video.js 8.24.1:

1. At its new edge the player [appends its buffered parts again](n244-videojs-overwrites-its-buffer-at-a-failover.md). After ten appends that add nothing, `PlaybackWatcher.checkSegmentDownloads_` excludes the playlist.
2. That is the pathway's only variant, so `excludePlaylist` removes the pathway for one `TTL`, which was 5 s.
3. The next steering response arrived within that time, and the player chose the next pathway in it, the dead edge. It paused its audio loaders for that switch, the request failed, and nothing started them again.

Of 60 players, all 19 that reported the exclusion then requested a playlist from the dead edge, and none of the other 41.

**Change.** While the other edge is down, the steering request of a script of parts is held for 1.9 s, so that the response follows the end of the exclusion. Shaka Player's is not held.
None of 48 players then returned to the dead edge or froze that way, although 24 reported the exclusion.

**Open.** An exclusion that begins more than 1.9 s after the move still has the effect. It was seen once, 2.5 s after a crash.

| Option | Result |
|---|---|
| List no dead edge | Rejected by reading. Without a listed pathway that is available, the player takes any available one |
| List a clone of the present pathway second | Not built. The player would append its parts again, and could exclude the clone too |

**Tests.** `TestSteeringOfAScriptOfPartsIsHeldWhileItsOtherEdgeIsDown` in `internal/delivery`. The players' test marks a freeze as an intermittent expected failure if, for 4 s, the player plays nothing and reloads its video playlist
but no audio playlist, and no request for an audio playlist is pending or got an error status. That rule matched all nine freezes above. Any other freeze must still end within 12 s.
