# N190: the default audio rendition stopped after a takeover by an encoder without audio

**Found by** a model, in a review of the tests. The fix of N170 caused it, and had removed the check of this case.

**Symptom.** The first publisher's encoder has two audio tracks, so its audio is in separate renditions. The next publisher's encoder has none.
In the unit test, that publisher sealed 8.3 s of video and nothing for the default audio rendition, which got silence before. It was not reproduced with processes or players.

**Cause.** The records did not say which connection supplied a separate rendition, and silence for another connection's rendition was N170.

**Fix.** The `path` of such a rendition's initialization section, which was empty for a connection, names the variant whose connection supplied it. The next publisher fills only that rendition with silence,
and none while it has an audio-only connection.

**Cost.** None. The field exists in ea79850. After a takeover from a publisher of that release the rendition still stops, because its records lack the name.

**Test.** The case `{2, 0}` of `TestNextPublisherKeepsTheTracksOfEachVariant` in `internal/ingest/packager`. The reproduction of N170 passes in its three modes.
