# N400: a JavaScript player without a backup edge ends early in a drain without room (open)

**Found by** an independent tester, which is a model.

**Symptom.** The player had joined while no other edge was enabled. Its edge drained while the other was full, and the player ended with the drain, although the CDN served the stream.

**Cause.** These players request their original URL at every reload, and a drain does not wait for them, because it expects them to take their backup.

**Failed attempt.** The fix of [N339](n339-drain-ignores-the-cdn.md) redirected them to the CDN. Only Shaka Player stayed there. The drain then counted no viewers, so hls.js, video.js and the segrelay player ended after 2 to 3 s instead of 10 s. It is undone.
Prolonging the drain would only postpone their end until `drain_timeout`, and was not built.

**Test.** `TestScriptWithoutABackupProlongsADrainWithoutRoom` in `internal/delivery` requires that no script is redirected, and is expected to fail for the early end.
