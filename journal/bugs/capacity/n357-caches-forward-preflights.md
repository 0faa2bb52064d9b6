# N357: the sample caches forwarded every CORS preflight request

**Found by** an independent tester, which is a model.

**Symptom.** Three hls.js players with CMCD in headers caused 20 GET and 60 OPTIONS requests at the edge in 10 s. That load grows with the CDN's audience, and `cdn.copies` reserves nothing for it.

**Cause.** Each segment and blocking reload has a new URL, and so a new preflight request. Varnish and nginx cache only GET and HEAD.

**Fix.** The three samples answer OPTIONS themselves, and the manual requires that of a CDN. There was no failed attempt.

**Cost.** Operators must copy the samples again.

**Test.** `TestSampleCachesAnswerPreflightRequests` in `test/routing`. The tester's reproduction passes with both caches.
