# N114: a key that rotated under one name stopped the stream

**Found by** independent testers, which are models.

**Symptom.** With a new key under one name before each segment, 3 of 24 segments were listed, or one got the next key.

**Cause.** The fix of N14 lets a segment wait after its key was replaced, and each further upload restarted that wait with the newer key.

**Fix.** A waiting segment keeps the key that it found first. The wait of 1.5 target durations remains.

**Test.** `TestKeyThatRotatesUnderOneNameStaysWithItsSegment` in `internal/ingest/hlspush`.
