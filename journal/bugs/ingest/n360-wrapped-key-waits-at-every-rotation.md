# N360: after a restart of the publisher, every rotation of a wrapped key stalled the stream

**Found by** an independent tester, which is a model, on real processes.

**Symptom.** AES-128 keys are wrapped for a custom player and rotate under new names. After one restart of the publisher, the first segment of each key waited three target durations, until the encoder restarted.

**Cause.** The fix of [N327](n327-rotated-key-lost-in-restart.md) took the first upload of any path for the possible successor of a missed key.

**Fix.** That wait is removed.

**Failed attempt.** Limiting it to the paths of the snapshot and the first playlist left [N390](n390-wrapped-key-under-one-name-stalls.md).

**Test.** `TestWrappedKeyUnderANewPathDoesNotWaitAfterARestart` in `internal/ingest/hlspush`.
