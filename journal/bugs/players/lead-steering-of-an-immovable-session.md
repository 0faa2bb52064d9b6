# Lead: content steering sent a session to an edge that refuses its token

**Found by** an independent tester, a model, from the code. Reproduced in a handler test, and not with a real player.

**Symptom.** A draining edge that still knew a session with a retired key or an expired lifetime named the backup first, which answers 403. A healthy edge sent that session's next steering request there.

**Cause.** Only redirects checked whether another edge would accept the token.

**Fix.** Steering keeps such a session on the edge that it plays from, goes on answering its steering requests, and offers no return to its zone.

**Cost.** One more signature check for each steering request. Such a session still ends when its edge does.

**Test.** `TestSteeringKeepsASessionThatOtherEdgesRefuse` in `internal/delivery`.
