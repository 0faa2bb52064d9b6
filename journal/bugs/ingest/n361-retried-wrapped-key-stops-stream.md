# N361: a successful retry of a wrapped key stopped the stream

**Found by** an independent tester, which is a model, on real processes.

**Symptom.** The upload of a wrapped AES-128 key hung, and the encoder repeated it on a new connection. No segment of that key was published for 120 s.

**Cause.** The fix of [N296](n296-delay-of-a-name-cycle.md) demanded a confirmed decryption while any older upload of the path was in flight or had failed. A wrapped key decrypts nothing.

**Fix.** The older upload counts only if the stored key began after the segment and its playlist, as for an upload that failed before its retry ([N290](n290-lost-key-upload.md)).

**Cost.** A segment that precedes the retry of its wrapped key is still withheld and reported, because the same requests can carry the next key.

**Test.** `TestRetriedWrappedKeyIsUsedAtOnce` in `internal/ingest/hlspush`.
