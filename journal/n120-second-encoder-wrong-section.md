# N120: the second of two HLS encoders takes over with the wrong section, or not at all

**Found by** independent testers, which are models.

**Open.** No fix was tried, and it has no test yet.

**Symptom.** After 14 to 20 s of overlap, the first stopped. Nothing was published in 3 of 11 runs, and two earlier runs had the wrong section.

**Cause, inferred from the code.** The second encoder's `process.files` lacks its section, and `findResource` has overwritten the stored one.
