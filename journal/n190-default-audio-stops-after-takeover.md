# N190: the default audio rendition stops after a takeover by an encoder without audio

**Open.** A regression of the fix of N170.

**Found by** a model, in a review of the tests: that fix had removed the check of this case.

**Symptom.** The first publisher's encoder has two audio tracks, so its audio is in separate renditions. The next publisher's encoder has none.
In the unit test, that publisher seals 8.3 s of video and nothing for the default audio rendition, which got silence before. It was not reproduced with processes or players.

**Cause.** `readAudioLayouts` inherits only the audio inside each variant. The records do not say which connection supplied a separate rendition, and silence for another connection's rendition was N170.

**Fix.** None was attempted. Restoring the previous rule restores N170, so a fix must distinguish a lost track from an audio connection that has not arrived yet.

**Test.** The case `{2, 0}` of `TestNextPublisherKeepsTheTracksOfEachVariant` in `internal/ingest/packager` is an expected failure. The video's duration and track count are asserted.
