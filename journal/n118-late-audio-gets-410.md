# N118: the only audio playlist gets 410 until the audio returns

**Open.** Found by an independent tester, which is a model.

**Symptom.** After a publisher restart, the RTMP audio connection returns 12 s after the video: the only audio playlist gets 410 until the audio returns.

**Cause.** A regression of the fix for N18: the new publisher declares only connected tracks, and `divertFromGaps` refuses a withdrawn rendition without a replacement.

**Attempts.** There was no time for a fix. An edge could serve the gaps for as long as new ones arrive.

**Test.** `TestReconnectingAudioKeepsItsPlaylist` in `internal/delivery` is an expected failure.
