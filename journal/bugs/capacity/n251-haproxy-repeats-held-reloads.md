# N251: the documented HAProxy repeated timed-out reloads on every edge

**Found by** independent testers, which are models.

**Symptom.** In an encoder pause of over 3 s, 36 viewers behind the documented HAProxy held 101 reservations, every join was refused, and a reload took 12 s. It was a regression of [N235's fix](n235-haproxy-passes-503.md).

**Cause.** HAProxy repeated every 503 of a session on another edge. A 503 is also the normal timeout of a blocking reload or preload hint, and each edge then reserved room for the session.

**Fix.** Only polls and the reloads of Chromium's player, which an edge answers with 200 at their timeout, are repeated. There is no cost.

**Test.** `TestDocumentedHAProxyRepeatsOnlyAPollAfterA503` in `test/routing`. In the tester's script 36 viewers held 38 reservations, and no join was refused. N235's script still passes.
