# N377: a second encoder of one shared variant can give another variant gaps

**Found by** a fixer, which is a model, with the seeds 50 and 358 of `overlap_property_test.go`. It has shown only on virtual time, and predates the fixes of N259 and N295 to N298.

**Symptom.** A second encoder shares one variant's names, the section and the key with the first, and sends its playlists 1 or 2 ms before the first one's. The other variant gets three gaps and two discontinuities, although none of its segments is lost.
Segments of the shared variant are lost, with a report.

**Cause.** Not traced.

**Fix.** None was attempted. Stop an encoder before starting its replacement, or use a standby publisher.

**Test.** `TestSecondEncoderOfOneSharedVariantCausesNoGapInAnother` in `internal/ingest/hlspush` is expected to fail.

**Later.** [The run model](../../design/ingest/run-model.md) has ended this, or made it a reported refusal. The text above describes the code before it.
