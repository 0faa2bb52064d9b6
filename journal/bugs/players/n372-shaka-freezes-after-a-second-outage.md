# N372: default Shaka Player with whole segments freezes after a second encoder outage

**Found by** an independent tester, which is a model. **Open.** No fix was tried.

**Symptom.** An RTMP encoder reconnected after 0.5 s, and 8 s later after 3 s. The player was frozen for 21 to 25 of the next 30 s, in 5 of 5 runs on an edge. Two outages of equal length caused no freeze, and hls.js and video.js continued.

**Cause,** partly known. Without delta updates the first of two freezes disappears. The second begins about when the first discontinuity leaves the playlist.

The trigger is a first outage that advances `EXT-X-PROGRAM-DATE-TIME` by at most 1 s. Shaka Player 5.3.8 removes only a larger difference at a discontinuity (`createSegments_`), so the smaller one stays as a hole in its timeline.
Holes of 0.3 to 0.8 s led to the freeze in 4 of 4 runs. Pauses of 1.2 and 1.5 s left no hole and caused none, nor did `manifest.hls.ignoreManifestProgramDateTime` (2 of 2 runs).
During the freeze the end of its seek range does not advance, although each reload lists a new segment.

Inferred from its source: the parser caches a segment's start time before it applies the date, so after the hole it no longer finds its previous reference, and rebuilds the playlist at each reload. That can subtract the second outage repeatedly.

**Test.** `TestShakaContinuesAfterAShortAndALongerEncoderOutage` in `test/players`, expected to fail in some runs: on a busy machine ffmpeg needs over 1 s to restart.
It excuses only a freeze in which the player has reloaded four successive MSNs without a request for a segment or a critical error.
