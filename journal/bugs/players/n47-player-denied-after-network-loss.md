# N47: a 7 s network loss ended the segrelay player with `denied`

**Found by** independent testers, which are models.

**Symptom.** With a JWT that had expired since the join, the player stopped for good once the line returned, although its session still got 200.

**Cause.** After 5 s of silence the player joins again beside its session, and that join's `invalid-jwt` closed the session.

**Fix.** `invalid-jwt` ends playback only if there is no session, or hls.js has given it up. `revoked` and `session-limit` still end it at once. There is no cost.

**Test.** `TestWatchPageKeepsItsSessionWhenOnlyItsJWTIsRefused` in `test/players`.
