# N311: video.js loses its subtitles when its edge drains or crashes

**Found by** a tester, which is a model. **Open** for the default settings.

**Symptom.** The video continued on the backup edge without subtitles. With one cue a second, that happened to 7 of 22 default players. hls.js, Shaka Player and the segrelay player kept theirs.

**Cause.** In video.js 8.24.1, `onError.SUBTITLES` in `media-groups.js` answers a failed request for subtitles by disabling the track, as it [resets the audio language](n164-videojs-loses-language.md). The request fails because its edge is gone.

The tester also saw a track that stayed `showing` with an idle loader. Every cue of that stream began at 0 and lasted 99 hours.
`VTTSegmentLoader.buffered_` takes the last cue's start as the end of its buffer, which may be why it found no next segment. That was not confirmed.

**Remedy.** The [documented settings](../../../docs/players.md#videojs) disable the track and show it again 3 s after a failed request, which also restarts its loader. All 12 such players kept their subtitles, and 10 of 12 with the previous settings.
The tester's stream recovers if its segments have no cues, but still not with its cues of 99 hours.

**Cost.** After a failed request the present cue disappears briefly, and a viewer who turns the subtitles off within those 3 s gets them back.

**Test.** `TestVideoJSKeepsItsSubtitlesWhenItsEdgeLeaves` in `test/players` asserts the remedy, and expects the default player to fail in some runs.
