# N326: an RTMP connection from before `stream end` resumed the stream

**Found by** a tester, which is a model. ea79850 has it too. [N234](n234-restart-just-before-end.md) is the same for HLS.

**Symptom.** The standby's encoder had connected, and sent one keyframe, when `stream end` succeeded. Its media was then published, including some from before the end.

**Cause.** The packager dated a run by the end of its probe, which takes two keyframes.

**Fix.** A run starts with the first sample of its newest connection, for RTMP, SRT and fMP4 alike.

**Test.** `TestConnectionWhoseProbeSpansAnEndDoesNotRestartTheStream` in `internal/ingest/packager`. The tester's script passes.

**Cost.** None.
