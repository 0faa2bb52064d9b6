# N296: an upload that was delayed until its name was reused could be misplaced

**Found by** a seeded model of one encoder, which a fixer (a model) wrote after a tester (also a model) had seen untraced wrong answers. The same uploads showed it on real processes.

**Symptom.** Names wrap, or a key rotates under one name, and uploads are delayed for most of that cycle. A part, segment or key of one cycle was published in another, or a discontinuity was added.

**Cause.** Only the order of requests connects a file with its entry, and two files of one name are then pending at once. N292 separated only whole segments whose entries were both listed.

**Fix.** A part belongs to another cycle if its upload began before the successor of an earlier entry with its name was listed, or after the predecessor of a later one. The segment's own upload then supplies those bytes.
A segment that overtakes an older upload of its name waits 200 ms for the next playlist. While an older upload of an AES-128 key is in flight or has failed, a segment that precedes the stored key needs a confirmed decryption ([N361](n361-retried-wrapped-key-stops-stream.md)).

**Still open.** A restarted encoder sends a whole cycle in one burst while it passes its predecessor's last number. Its playlists are then held as those of two encoders, so the later entry of a name is unknown when its body replaces the earlier one's.
A segment can get the wrong entry or section, and `problems` reports two encoders. Not holding them would break the separation of two real encoders, whose backlogs look the same. A longer cycle avoids the bug.

**Tests.** `TestPartThatIsDelayedForACycleOfNamesStaysInItsSegment`, `TestSegmentThatIsDelayedForACycleOfNamesKeepsItsEntry` and `TestSegmentWaitsForAKeyWhoseUploadIsOvertaken` in `internal/ingest/hlspush`.
`TestBurstOfWrappingNamesAfterARestartKeepsItsEntries` is expected to fail.

**Later.** [The run model](../../design/ingest/run-model.md) has ended this, or made it a reported refusal. The text above describes the code before it.
