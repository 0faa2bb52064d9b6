# Lead: two changed tests might hide a fault

**Found by** a review of the tests that changed after release ea79850.

**The promise check** accepted any join without a video variant while any encoder had stopped some. It now requires that the variant is not the stream's lowest, that the stopped encoder's publisher
was that stream's writer within the last 6 s, and that two gaps were due. The client also reported only the first missing rendition, so an excused one hid the others. It now reports each.
`TestOnlyAVariantThatTheWriterLacksMayBeOmitted` in `test/promise/validate` has the boundaries.

**`TestEdgeShortOfCPUGivesWholeSegmentsBeforeItRefuses`** sets a limit that it never reaches, so that no join waits for evidence of room. That hides nothing. A copy without the limit
got the same order of answers: parts, whole segments, refusal. Some of the early joins were held, and none was refused before the fallback.
