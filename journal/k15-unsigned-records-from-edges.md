# K15: an origin copies unsigned records from edges

**Found by** the project's own analysis ([listed numbers](listed-numbers.md)). **It is open.**

**Symptom.** Before a grant that follows a failure in every tier above the edges, an origin copies newer records from them. A stolen edge credential can supply any media there.
Its summaries can also force discontinuities.

**Cause.** A record has a digest but no signature.

**Considered, and not built for lack of time.**

- Signing each record and part with the publisher's key. It is the whole fix, but changes the frame formats and needs a rule for rotated keys and unsigned stored records.
- Copying nothing from edges, and [skipping](k1-msn-used-twice.md) the MSNs that they report. Viewers would skip numbers after every restart of the upper tiers, and forced discontinuities would remain.

**Test.** `TestOriginCopiesNoRecordThatAnEdgeHasSealed` in `internal/origin` is an expected failure.
