# N387: a resumed pull gives audio and video different discontinuity sequence numbers

**Found by** an independent tester, which is a model, on real processes with a scripted HLS server. The cause predates the fixes of [N328](n328-pull-keeps-rotated-key.md) and [N331](n331-resumed-pull-misses-rotated-key.md),
which add a trigger: segments that are withheld for an overwritten key.

**Symptom.** The origin listed a discontinuity while the publisher was down. The video and audio before it could not be published, and the subtitles could. From there on the audio had number 1, and the video and subtitles 2, without a report.

**Cause.** The period starts at the audio's segment with the tag, which `computeDiscontinuitySequence` gives the period's first number. The earlier subtitles join that period, and their tag adds a second number
at the same media time. The video is sealed last and takes that one. Subtitles that continue their inherited period do not cause this; why they did not continue it on real processes was not traced.

**Fix.** None was attempted. Publishing the withheld segments would give them a wrong key without a report, and segments that get 404 would still cause the difference.

**Test.** `TestRenditionsThatResumeOnBothSidesOfADiscontinuityGetOneSequenceNumber` in `internal/publisher/sequencer` is expected to fail.

**Fixed.** A tag of subtitles at the start of their period adds no number: it is the tag that started the period. The test is a plain one.
