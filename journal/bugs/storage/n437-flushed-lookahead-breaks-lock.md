# N437: a locked encoder that flushes a long lookahead causes a discontinuity (open)

**Found by** an independent tester, which is a model, with the manual's commands on real processes.

**Symptom.** SIGTERM makes ffmpeg output x264's lookahead of about 40 frames at once. At 15 frames a second, the takeover had a discontinuity and repeated 40 to 49 frames, with RTMP, SRT and HLS. At 30, RTMP and SRT had none,
and HLS had the documented one after a short last segment. SIGKILL and `stream takeover` at 15 lost and repeated no frame. Each case ran once.

**Cause.** The standby waits for the writer's end only if that is less than 2.5 segment durations ahead, because viewers would stall. Here they have received that media early, and would not.

**Fix.** None. The lead would have to count from the writer's usual delay, and the wait be as long.

**Test.** `TestLockedEncoderThatFlushesALongLookaheadCausesNoDiscontinuity` in `internal/ingest/packager` is expected to fail.
