# N363: ffmpeg and mpv skip a segment when their stopped variant returns

**Found by** an independent tester, which is a model.

**Symptom.** One connection of an RTMP ladder was down for 6 s, six times. Four players skipped 8 to 12 segments in all, although the other variant had them.

**Cause.** `divertFromGaps` ends the redirect of these players as soon as the variant has media again. Its playlist can then have a gap at an MSN that they have not loaded from the replacement.

**Fix.** These players stay redirected until the run of gaps that caused a redirect is older than the position at which a player starts. The node already knew up to which MSN it had redirected.
Treating them like GStreamer was rejected: it would also redirect them for a single gap, and so change the resolution of a recording after each lost upload.

**Limit.** A player that is further behind than the hold-back, or that moves to an edge which has redirected nobody, can still meet the gap.

**Test.** `TestFFmpegGetsNoUnplayedGapWhenItsVariantReturns` in `internal/delivery`.
