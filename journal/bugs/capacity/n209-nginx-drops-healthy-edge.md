# N209: one 503 made the sample nginx drop its only healthy edge

**Found by** independent testers, which are models.

**Symptom.** The second edge was down, and a viewer requested the preload hint of a stream whose encoder had stopped. Another, live stream got 502 for two thirds of the time.

**Cause.** [N49's fix](n49-sample-caches-one-edge.md) repeated a request after a 503, and nginx counts each such answer as a failure of the server, for 10 s.

**Fix.** HAProxy repeats the request, and judges an edge only by `/livez`, as for [N199](n199-nginx-waits-for-silent-edge.md), which has the cost.

**Test.** `TestSampleCachesKeepTheirOnlyEdgeAfterA503` in `test/routing`. The tester's script passes, changed only to start HAProxy for nginx too.
