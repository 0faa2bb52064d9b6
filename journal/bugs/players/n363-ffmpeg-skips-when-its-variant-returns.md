# N363: ffmpeg and mpv skip a segment when their stopped variant returns

**Found by** an independent tester, which is a model. **Open.**

**Symptom.** One connection of an RTMP ladder was down for 6 s, six times. Four players skipped 8 to 12 segments in all, although the other variant had them.

**Cause.** `divertFromGaps` ends the redirect of these players as soon as the variant has media again. Its playlist can then have a gap at an MSN that they have not loaded from the replacement.

**No fix was tried.** Treating them like GStreamer would also redirect them for a single gap, and so change the resolution of a recording after each lost upload.

**Test.** `TestFFmpegGetsNoUnplayedGapWhenItsVariantReturns` in `internal/delivery`, expected to fail.
