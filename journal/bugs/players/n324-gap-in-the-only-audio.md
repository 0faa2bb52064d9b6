# N324: a gap in the only audio rendition stops three players

**Found by** an independent tester, which is a model.

**Symptom.** One upload of separate fMP4 audio was lost. Default video.js froze for 28 s, until the gap had left the playlist, and GStreamer aborted at an assertion. When the audio's own RTMP connection was down for 15 s,
default Shaka Player froze for 30 s. All occur with ea79850 too.

**Cause.** The only audio has no replacement, so every player got its `EXT-X-GAP`.

## GStreamer: fixed

Its playlist of an audio group now ends before a gap until three segments follow it, and then begins after it, as at a [jump of timestamps](k23-native-players-at-discontinuities.md). In one run each it froze for 1.6 s after the lost upload,
and for 15.6 s at the outage of 15 s.

**Still open.** Once an outage has outlasted the playlist, the player gets one gap entry. After an outage of 37 s it stayed frozen in four of four runs of a second tester. No fix was tried.

**Tests.** `TestGStreamerGetsNoGapOfAnAudioGroup` and the expected failure `TestGStreamerGetsNoGapAfterAnAudioOutageOfAWholePlaylist` in `internal/delivery`, and `TestGStreamerPassesAGapInTheOnlyAudio` in `test/players` (long mode).

## video.js and Shaka Player: open

video.js 8.24.1 has no parser for `EXT-X-GAP`, so it treats the entry as a segment, which cannot be loaded. For the default track, `onError.AUDIO` only excludes the present variant, and every other variant and pathway has the same audio.

Shaka Player 5.3.8 passes a gap in `handleStreamingError_` only if a segment already follows it, and otherwise raises error 1011. Why its retry does not resume when the audio returns was not isolated.

These options were rejected by reading, and none was built:

| Option | Objection |
|---|---|
| GStreamer's playlist for scripts | An edge cannot tell video.js from hls.js, which passes gaps, and which would wait three segments longer for its blocking reload |
| An empty or silent body for the gap's URI | The origin did not accept those bytes, and an edge cannot encode the stream's codec |
| Silence from the packager | It does not cover HLS input, and would hide a lost connection from a group that has another rendition |

**Test.** `TestVideoJSPassesAGapInTheOnlyAudio` in `test/players`, expected to fail. No test shows Shaka Player's case, which takes a minute.
