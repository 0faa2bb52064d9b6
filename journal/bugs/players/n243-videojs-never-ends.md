# N243: default video.js does not fire `ended` at the end of a broadcast

**Found by** a tester, which is a model, as a lead. **Open** for the default settings.

**Symptom.** The encoder was killed, and `stream end` followed. hls.js and Shaka Player ended. video.js had the playlist with `EXT-X-ENDLIST`, but stayed 0.04 s before the end, waiting for media.

**Cause.** In video.js 8.24.1, `SegmentLoader` calls `endOfStream` only from `handleAppendsDone_`, if the segment that it has just appended is the last of a playlist with `EXT-X-ENDLIST`.
An end that becomes known after the last segment was listed never passes through that code. The grace period makes that the usual case.

| Answer of the server | Result |
|---|---|
| One more entry before `EXT-X-ENDLIST`: a gap of 1 ms whose URI has an empty body | Tried through a proxy, with MPEG-TS, separate fMP4 audio and parts. video.js rejects the empty response and still does not end. Shaka Player no longer ended in two of the three cases, and hls.js in one |
| Steer the player to its other edge | Rejected by reading. It resumes at the end of its buffer, where `chooseNextRequest_` finds nothing to append |
| Withhold each segment until the next one or the end is known | Rejected. Every viewer would be one segment further behind |

**Remedy.** The [documented settings](../../../docs/players.md#videojs) end the media source themselves. A first version, which did so on `waiting` and `durationchange`, missed the end in one of three runs. With a timer, it still missed some: see [N283](n283-videojs-cached-duration.md).

**Test.** `TestVideoJSEndsWithTheBroadcast` in `test/players` asserts the remedy, and expects the default player to fail.
