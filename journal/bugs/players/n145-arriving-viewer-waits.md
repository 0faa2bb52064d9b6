# N145: an arriving viewer of whole segments waited for the next segment

**Found by** an independent tester, which is a model. It was a regression of the fix for [K5](k5-playlist-moves-back.md).

**Symptom.** On a stream with parts, the first reload of `index.m3u8` at a backup edge, or after a pause, was held until the open segment was complete: 5.5 s with 6 s segments, and 18 s in an encoder outage.

**Cause.** The request waited for the parents' live edge including its parts, which that playlist never lists.

**Fix.** Only `parts.m3u8` waits for parts.

**Test.** `TestArrivingViewerWaitsForPartsOnlyIfItsPlaylistListsThem` in `internal/delivery`.
