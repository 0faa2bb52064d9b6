# N389: a new pull with a key file that only players parse started five segments late

**Found by** an independent tester, which is a model, on real processes with a scripted HLS server. It is a regression of the fixes of [N327](n327-rotated-key-lost-in-restart.md) and [N328](n328-pull-keeps-rotated-key.md).

**Symptom.** With a constant AES-128 key file of 16 bytes that is not the raw key, the first segment reached the edge after 5.2 s instead of 1.0 s, and after 19.3 s instead of 3.1 s with segments of 4 s.

**Cause.** `awaitsRestart` waits for two more playlists. The first local playlist has several entries, so `mayUseMissedKey` in hlspush then waited three target durations for a segment that the key decrypts.

**Failed attempt.** Without `extraStartCount` the delay was still 5.2 s, because a first playlist of two entries already sets `hasMissedStart`.

**Fix.** The second wait is removed, with [N390](n390-wrapped-key-under-one-name-stalls.md).

**Cost.** The first wait remains, because it prevents segments with a wrong key. Such a stream starts up to two segments later, as the manual says.

**Test.** `TestConstantWrappedKeyDoesNotDelayTheStartOfAPull` in `internal/ingest/hlspush` covers the second wait.
