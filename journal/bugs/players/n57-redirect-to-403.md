# N57: a healthy edge redirected sessions to one that answered 403

**Found by** an independent tester, a model. Sessions played outside their zone while their key was retired, their `session_lifetime` passed, or the stream got a JWT requirement. When the zone returned, they were redirected there and got `403 invalid-session`.

**Cause.** An edge serves a session that it knows without verifying the token again, and moved it without asking whether another edge would accept it.

**Fix.** No move begins unless the token would still be valid 2 s later. That covers returns, rebalancing, late and lagging edges and drains, where staying is better than a certain 403. A session that has already moved is still sent to the edge that knows it.

**Cost.** One HMAC for each reload of a session that may move.

**Test.** `TestSessionThatOtherEdgesRefuseIsNotRedirected` in `internal/delivery`.
