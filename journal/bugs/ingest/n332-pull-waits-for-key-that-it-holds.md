# N332: a pull waited for a key that it already had

**Found by** a tester, which is a model. It is a regression of the fix of N328.

**Symptom.** With encrypted fMP4 and a constant key whose URL hung, one segment in 16 was delayed by a target duration. A status of 403 gave a needless report.

**Cause.** `MayBeWrongKey` was true for each padding of one byte, so the pull fetched the key again before it uploaded such a segment.

**Fix.** That padding confirms the key if the first block decrypts to the start of a segment, as it does in hlspush.

**Cost.** None. A segment with that padding whose start `startsWithMedia` does not recognize still causes the request.

**Test.** `TestKeyIsNotFetchedAgainForMediaWithOneByteOfPadding` in `internal/ingest/hlspull`. The reproduction passes on real processes, with a hanging URL and with 403.
