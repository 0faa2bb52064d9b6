# N65: a lost keyframe in the probe raised the target duration

**Found by** independent testers, which are models, as an effect of [the dropped packets](n65-srt-read-queue.md). Real packet loss causes it too.

**Symptom.** A stream of 1 s segments had `EXT-X-TARGETDURATION` 2 or 4 until it ended.

**Cause.** `measureProbe` took the distance between the first two keyframes that arrived.

**Fix.** It measures the first segment without a loss or a malformed frame, or else the shortest of three. The frames before it are still published.

**Cost.** After such a loss, the connection starts one or two segments later.

**Test.** `TestLossInTheProbeDoesNotRaiseTheTargetDuration` in `internal/ingest/packager`.
