# N68: a slightly late keyframe split a segment

**Found by** independent testers, which are models.

**Symptom.** By SRT or fMP4, one keyframe interval of 1.2 s gave segments of 1.0 and 0.2 s, the second without a keyframe. Another variant stayed one MSN apart.

**Cause.** After two equal segments, the packager ended the next where it predicted the keyframe, before that frame had arrived.

**Fix.** The last part of a video segment waits for the next frame, as it does with RTMP. Publishing that part at once and ending the segment with an empty one was rejected without a trial,
because every segment would then withdraw a preload hint.

**Cost.** A segment and its last part are listed one frame later with SRT, and one fragment later with fMP4: 0.1 s with the manual's options, but a whole segment if each fragment is one.

**Test.** `TestLateKeyframeExtendsItsSegment` in `internal/ingest/packager`.
