# N372: default Shaka Player with whole segments freezes after a second encoder outage

**Found by** an independent tester, which is a model. **Open.** No fix was tried, and it has no test.

**Symptom.** An RTMP encoder reconnected after 0.5 s, and 8 s later after 3 s. The player was frozen for 21 to 25 of the next 30 s, in 5 of 5 runs on an edge. Two outages of equal length caused no freeze, and hls.js and video.js continued.

**Cause,** partly known. Without delta updates the first of two freezes disappears. The second begins about when the first discontinuity leaves the playlist.
