# N290: a segment whose key was lost or late got another key

**Found by** a seeded model of one encoder, which a fixer (a model) wrote after a tester (also a model) had seen untraced wrong answers. The same uploads showed it on real processes.

**Symptom.** The upload of a rotated key failed, or followed its first segment. The segments were published with the previous key. If the first key was lost, they got the next one.

**Cause.** Only a key from the publisher's disk was checked against the segment.

**Fix.** A segment waits, and is reported, if the key does not decrypt it and either an upload of that key has failed or two consecutive segments of the process have decrypted. One of these is required because a body need not be valid media.

**Cost.** One AES block is decrypted for each segment. SAMPLE-AES cannot be checked.

**Test.** `TestSegmentWhoseKeyIsLostGetsNoOtherKey` and `TestSegmentWaitsForAKeyThatFollowsIt` in `internal/ingest/hlspush`. The late key ran only on virtual time.
