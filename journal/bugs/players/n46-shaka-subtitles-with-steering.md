# N46: Shaka Player could not load subtitles with content steering

**Found by** an independent tester, which is a model.

**Symptom.** On two edges with their own host names, Shaka Player showed no cue. It requested the join URL in place of the subtitle playlist, and failed with error 4017.

**Cause.** Each pathway has its own copy of the subtitle group. Shaka Player's `hls_parser.js` infers a group's pathway only from a variant's `AUDIO` and `VIDEO` attributes, so the text stream had no location.

**Fix.** With steering, the subtitles' `EXT-X-MEDIA` tags have a `PATHWAY-ID`, which that parser reads. The specification does not define the attribute there, but requires clients to ignore unknown ones.

**Test.** `TestSteeredSubtitlesNameTheirPathway` in `internal/playlist`.
