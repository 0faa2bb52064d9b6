# N118: the only audio playlist got 410 while its connection was late

**Found by** an independent tester, which is a model. It was a regression of the fix for [N18](n18-viewers-of-a-stopped-rendition.md).

**Symptom.** After a publisher restart, the RTMP audio connection returned 12 s after the video. Its playlist got 410 until then.

**Cause.** The new publisher declares only the connected tracks, so the audio counted as withdrawn, and a withdrawn rendition without a replacement was refused.

**Fix.** Such a rendition keeps its playlist while the publisher adds gaps, if the ladder has only lost renditions. A ladder with a new name is another encoder's, and its viewers still get 410 at once.
The gaps have ended when eight target durations of another rendition follow the last one, so an outage of the whole encoder does not count. The tester's scenario then got no 410.

**Cost.** The viewers of a rendition that was removed for good get 410 only after its 64 gaps. The playlist does not change during the last eight target durations.

**Test.** `TestReconnectingAudioKeepsItsPlaylist` in `internal/delivery`.
