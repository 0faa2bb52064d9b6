# N400: a JavaScript player without a backup edge ends early in a drain without room

**Found by** an independent tester, which is a model.

**Symptom.** The player had joined while no other edge was enabled. Its edge drained while the other was full, and the player ended with the drain, although the CDN served the stream.

**Cause.** These players request their original URL at every reload, and a drain does not wait for them, because it expects them to take their backup.

**Failed attempt.** The fix of [N339](n339-drain-ignores-the-cdn.md) redirected them to the CDN. Only Shaka Player stayed there. The drain then counted no viewers, so hls.js, video.js and the segrelay player ended after 2 to 3 s instead of 10 s. It is undone.
Prolonging the drain would only postpone their end until `drain_timeout`, and was not built.

**Fix.** Such a script now gets content steering too, which [gives it another edge](../../design/players/scale-in.md) as soon as one is healthy. A full one sends it on to the CDN.
Any player without a backup also prolongs the drain. That is all that a session gets if the file listed no other edge at its join.

**Tests.** `TestScriptWithoutABackupProlongsADrainWithoutRoom` in `internal/delivery`, and the case "no backup" of `TestPlayersOutliveTheEdgesOfTheirJoin` in `test/players`.
