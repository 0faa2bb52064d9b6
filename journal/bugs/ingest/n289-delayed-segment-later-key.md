# N289: a delayed segment got the next key of the same name

**Found by** a seeded model of one encoder, which a fixer (a model) wrote after a tester (also a model) had seen untraced wrong answers. The same uploads showed it on real processes.

**Symptom.** An encoder rotated its AES-128 key under one name. A segment whose upload was slow, or part of a burst, was published with the following key, without a report.

**Cause.** Only the newest upload of the key and the one that the process had last used were tried. Once a later segment had been paired, both were the new key.

**Fix.** A key keeps the 16 that it has replaced, and the segment gets the one that decrypts it. An older key needs more evidence than one byte of padding.

**Test.** `TestDelayedSegmentKeepsItsRotatedKey` and `TestRandomSingleEncoderKeepsTheInvariants` in `internal/ingest/hlspush`. Of 16,000 seeds, 788 gave a wrong answer before the fixes of N289 to N294, and 92 after them. The sampled ones among those are N295, N296 and N298.
