# Lead: a variant without RESOLUTION counted as audio-only

**Found by** reading the fix for [N17](n17-variant-of-only-gaps.md), and confirmed in a unit test.

**Symptom.** `RESOLUTION` is optional. In a ladder without it, the audio-only variant counted as an alternative to a stopped video variant, so joins lost the video and players were redirected to sound alone.

**Fix.** A variant has video if it has `RESOLUTION` or a video codec in `CODECS`. One with neither attribute is an alternative only to its like.

**Test.** `TestCodecsIdentifyVideoWithoutAResolution` in `internal/delivery`.
