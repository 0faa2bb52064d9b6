# N349: with an SRT latency above about 5 s, a clean stop lost the last seconds

**Found by** an independent tester, which is a model, with ffmpeg and a latency of 7 s.

**Symptom.** 55 of 300 frames, which the publisher had acknowledged, were not published. The loss was reported.

**Cause.** After a shutdown packet, the publisher waited a constant 4 s for the buffered packets to become due, because the library closes a connection that is idle for 5 s.

**Fix.** At a shutdown packet it stops the library's idle timer, and waits for at most the connection's latency and 4 s.

**Cost.** The timer is one more unexported field of the library that the publisher uses. `TestFramesWithinTheLatencyArePublishedAfterAShutdown` fails if it is renamed.

**Test.** `TestShutdownWaitsForALatencyAboveTheIdleTimeout` in `internal/ingest/srt`. The reproduction serves all 300 frames.
