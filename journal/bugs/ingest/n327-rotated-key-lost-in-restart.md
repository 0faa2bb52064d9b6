# N327: a restart of the publisher lost a rotated key, and its segments got the next one

**Found by** a tester, which is a model, first with ffmpeg's `periodic_rekey` under one key name.

**Symptom.** After a graceful restart just after an AES-128 key was replaced, the segments of the new key were withheld. When the next key arrived, they were published with it, without a report. That also happened if the key was missed during the outage.

**Cause.** The snapshot held one key for each path: the one that the last segment had used. It also lacked the evidence of [N290](n290-lost-key-upload.md) that the encoder's keys decrypt its segments, so a key that was uploaded after the restart was not checked.

**Fix.** The snapshot also holds the other keys of the path (`other_keys`) and that evidence (`decrypted_paths`). With the evidence, a segment needs a key that is confirmed to decrypt it until two consecutive segments have decrypted. So does any segment on which a restored key has failed.

**Cost.** Up to 16 more keys for each path in the snapshot. Older snapshots open without the two fields.

**Still open.** Without that evidence, after an upgrade from such a snapshot or a restart within the encoder's first two segments, a missed key's segment that arrives after the next key can still get that key.

**Failed attempt.** A segment that the first new key did not decrypt waited three target durations for a later one that it did. A wrapped key decrypts none, so that caused [N360](n360-wrapped-key-waits-at-every-rotation.md), [N389](n389-wrapped-key-delays-start-of-pull.md) and [N390](n390-wrapped-key-under-one-name-stalls.md), and was undone.

**Test.** `TestRotatedKeySurvivesARestartOfThePublisher`, `TestSegmentsOfAMissedKeyDoNotGetTheNextKey` and `TestWrappedKeyThatRotatesAtARestartIsPublished` in `internal/ingest/hlspush`.
`TestSegmentOfAKeyThatAnEarlierReleaseMissedDoesNotGetTheNextKey` and `TestSegmentOfAKeyThatIsMissedAfterOneSegmentDoesNotGetTheNextKey` are expected to fail.

**Later.** [The run model](../../design/ingest/run-model.md) has ended this, or made it a reported refusal. The text above describes the code before it.
