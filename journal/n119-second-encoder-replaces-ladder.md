# N119: a second HLS encoder with other names removes the audio group

**Found by** independent testers, which are models.

**Open.** No fix was tried, and it has no test yet.

**Symptom.** It pushed for 3 s. Joins 40 s later got `audio` and `video` as two plain variants.

**Cause, inferred from the code.** `updateProcessMultivariant` restores the multivariant playlist only when a superseded history of the same playlist returns.
