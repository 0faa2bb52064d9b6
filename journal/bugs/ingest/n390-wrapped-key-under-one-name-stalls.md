# N390: after a restart of the publisher, a wrapped key under one name stopped the stream

**Found by** an independent tester, which is a model, on real processes. It is a regression of an attempt to fix the rest of [N327](n327-rotated-key-lost-in-restart.md).

**Symptom.** A wrapped AES-128 key rotated under one name, and the publisher restarted or started after its encoder. Each rotation delayed the stream. With one key per segment nothing was published until the encoder stopped, and then 20 segments got another segment's key, without a report.

**Cause.** The wait for the successor of a missed key applied to every later key, and each rotation restarted it.

**Fix.** That wait is removed. It had also caused [N360](n360-wrapped-key-waits-at-every-rotation.md) and [N389](n389-wrapped-key-delays-start-of-pull.md), so no narrower form was tried.

**Cost.** The rest of N327 is open again. It affects the segments of one missed key, whereas this bug lasted until the encoder restarted.

**Test.** `TestWrappedKeyUnderOneNameContinuesAfterARestart` in `internal/ingest/hlspush`. The tester's reproduction passes.
