# N112: the documented HAProxy timed out the reloads of segments over 2 s

**Found by** independent testers, which are models.

**Symptom.** With 3 s segments, two edges counted 20 viewers as 40. With 10 s segments, half of the blocking reloads got 504.

**Cause.** A 2 s timeout detected a hung edge, and repeated the reload on the other.

**Fix.** Blocking reloads have a backend of their own, with a timeout of 60 s. Its health check closes them when the edge hangs.

**Cost.** The player, not HAProxy, repeats a blocking reload that was waiting on a hung edge.

**Tests.** `TestDocumentedHAProxyWaitsForAReloadOfALongSegment` in `test/routing`. `TestPlayersSurviveEdgeLossBehindHAProxy` covers the hang.
