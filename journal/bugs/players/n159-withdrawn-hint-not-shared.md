# N159: caches forwarded every request for a withdrawn preload hint

**Found by** an independent tester, which is a model.

**Symptom.** 1,000 viewers requested the preload hint through a sample cache, and the standby took over. The edge got all 1,000 requests. nginx answered the median viewer after 62 s, and Varnish after 2.3 s.

**Cause.** The edge answered with 204 or 404, by `Sec-Fetch-Dest`, and both had `no-store`. A cache forwards the requests that have waited for such a response. nginx does so one at a time, until the lock timeout that
[N99](../capacity/n99-nginx-lock-timeout.md) raised to 60 s. The redirects and errors of a stopped rendition or an unknown stream had `no-store` too.

**Fix.** Under `/cdn/`, a withdrawn hint gets 204 for every client, and each response below 500 has a shared lifetime of at least 1 s. The exceptions are 416 and the refusals of the cache's token or of the stream.
A 503 stays uncacheable, because nginx would keep it for up to 2 s, when the part may be listed. The sample Varnish shares it for 0.1 s.
In the same reproduction the edges now get 2 requests, and every viewer is answered within 0.6 s by either cache.

**Cost.** Through a cache, a join may get 404 for up to 2 s after a broadcast has begun. Players that are not scripts get 204 there instead of the standard's 404; Safari and ExoPlayer were not run.

**Tests.** `TestCacheSharesTheResponseToAWithdrawnHint` and `TestCacheSharesErrorsThatDependOnlyOnTheURL` in `internal/delivery`, and `TestSampleCachesCoalesceAPreloadHintThatGetsNoPart` in `test/routing`.
