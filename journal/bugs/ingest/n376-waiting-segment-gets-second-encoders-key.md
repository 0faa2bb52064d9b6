# N376: a segment that waits for its section can get a second encoder's key

**Found by** a fixer, which is a model, with seed 221 of `overlap_property_test.go`. It has shown only on virtual time, and predates the fixes of N295 to N298.

**Symptom.** A second encoder with other playlist names replaces the shared initialization section and, 1.5 s later, the shared key. The first encoder's segment between the two uploads is published with the second one's key, without a report.

**Cause.** Not traced. From the code, a segment records its key only after its section is decided, so the key can be replaced during that wait. The model's segments are not encrypted, so decryption cannot choose the key, as with a wrapped key or SAMPLE-AES.

**Fix.** None was attempted. Give each encoder process its own key names.

**Test.** `TestSegmentThatWaitsForItsSectionKeepsItsKey` in `internal/ingest/hlspush` is expected to fail.

**Later.** [The run model](../../design/ingest/run-model.md) has ended this, or made it a reported refusal. The text above describes the code before it.
