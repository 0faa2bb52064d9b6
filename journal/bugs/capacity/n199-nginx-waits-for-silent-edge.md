# N199: the sample nginx waited 60 s for a silent edge

**Found by** independent testers, which are models.

**Symptom.** When the first edge was paused or its machine lost, viewers with blocking reloads froze for about 60 s behind the sample nginx, although the second edge was healthy. The sample Varnish took 3 to 4 s.

**Cause.** nginx has no health checks, and its read timeout must exceed the longest held reload. The request in flight also keeps the cache lock, so the players' retries wait behind it.

**Fix.** Both nginx samples fetch through the HAProxy that Varnish already uses. It checks `/livez` and closes the requests in flight, which nginx then repeats.

**Rejected.** A short read timeout fails every reload of long segments. A mirrored request to `/livez` would divert new requests, but not release the lock. Neither was built.

**Cost.** A second program beside nginx. The edges' certificates no longer need a common name.

**Test.** `TestSampleCachesLeaveASilentEdge` in `test/routing`. In the tester's script, changed only to start HAProxy for nginx too, the longest wait was 4.1 s for a lost and for a paused edge.
