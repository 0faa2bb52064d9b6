# N347: without a backup pathway, default hls.js ends when the variants of a ladder stop in turn

**Found by** an independent tester, which is a model. **Open.**

**Symptom.** Each of two RTMP connections was down for 10 s, one after the other. hls.js left the first variant at its 410. At the second variant's 410 it reported a fatal `levelLoadError`, although the first had returned.
That happened in 5 of 5 runs, through a cache and on an edge without a backup. With a backup edge it continued.

**Cause,** inferred from its events. hls.js keeps the `loadError` of a level while it plays another, and then has no level without an error. A backup pathway supplies new levels.

**No fix was tried.** An edge could redirect such a script to the replacement instead of answering 410, as after a change of names. That would change the answer to the more common single failure for every script behind a CDN,
and the return to the first variant works only for players that stay on one variant.

**Test.** `TestHLSJSWithoutABackupContinuesWhenVariantsRestartInTurn` in `test/players`, expected to fail. It excuses only a fatal `levelLoadError` with a 410 after the second fault.
