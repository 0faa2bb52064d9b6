# N283: the documented settings of video.js missed some ends of a broadcast

**Found by** CI, where `TestVideoJSEndsWithTheBroadcast` failed once. A loop reproduced it in one of 41 runs.

**Symptom.** With the settings for [N243](n243-videojs-never-ends.md), video.js had `EXT-X-ENDLIST` and all media, but stayed 0.06 s before the end and fired no `ended`.

**Cause.** The settings compared `player.duration()` with the position. That value is `Infinity` during a broadcast, and is cached until the next `durationchange` event.
At `EXT-X-ENDLIST`, video.js sets the media source's duration only if it differs from the playlist's. Usually it does, because the audio ends a few milliseconds after the video.
If both end together, there is no event and the cache stays `Infinity`. With 48 kHz AAC and 1 s segments that is every eighth segment, and without audio it is every segment.

**Fix.** The [settings](../../../docs/players.md#videojs) read the playlist's `endList` and the media source's duration, neither of which is cached.

**Rejected.** `vhs.duration()` is not cached either, but is 0 until the first playlist has loaded, so it would end the media source at the start.

**Test.** `TestVideoJSEndsWithoutADurationChange` in `test/players` uses a stream without audio, and fails with the previous settings.
Both tests wait until the default player has received `EXT-X-ENDLIST`. That condition used the same cache, and now uses `vhs.duration()`.

**Cost.** None. A page that copied the previous settings needs the new ones.
