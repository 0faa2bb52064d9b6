# N235: the documented HAProxy passed on an isolated edge's 503

**Found by** independent testers, which are models.

**Symptom.** Behind the documented HAProxy, an edge was cut off from its parents. It answered 503 until its health check had failed twice, and ffmpeg ended.

**Cause.** The edge fails `/livez` at the moment at which it starts to answer 503, and HAProxy repeated a request only after a failed connection or a timeout.

**Fix.** HAProxy also repeats a session's request on another edge after a 503. Joins are not repeated, nor are blocking reloads and preload hints ([N251](n251-haproxy-repeats-held-reloads.md)).

**Cost.** A session's request that every edge refuses is made four times.

**Test.** `TestDocumentedHAProxyRepeatsOnlyAPollAfterA503` in `test/routing`. In the tester's script all 12 real players continued.
