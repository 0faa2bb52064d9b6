# N321: the segrelay player stayed paused after a decode error

**Found by** an independent tester, which is a model.

**Symptom.** The encoder sent three damaged AAC frames. Every viewer then had a still picture and the state `paused`, until they pressed play.

**Cause.** Chromium fires `pause` after a `MediaError`, and the player took it for the viewer's choice. hls.js also answers such an error by attaching the element again at the same position, which pauses it and repeats the error.

**Fix.** That `pause` no longer counts. One target duration after a `MediaError` or a reset by hls.js, the player starts a new hls.js at the live edge. It reuses its session, because a full edge or an expired JWT
would refuse a join, and all viewers fail at once. Only a start that has not played is followed by a join, with the usual backoff.

**Cost.** Each such error interrupts playback for one to two target durations, and the segments of the hold-back are loaded again. Default hls.js still stops.

**Test.** `TestPlayerResumesAfterAPlaybackFailure` in `test/players`.
