# N99: the sample nginx stopped coalescing reloads of segments over 5 s

**Found by** independent testers, which are models.

**Symptom.** With 6 s segments, up to 506 of 800 reloads reached the edge instead of 4.

**Cause.** nginx gives up its cache lock after 5 s by default, before the edge answers.

**Fix.** Both samples hold it for 60 s, nginx's own read timeout.

**Cost.** A request that hangs on a lost machine now delays the others for its URL until that timeout.

**Test.** `TestSampleCachesCoalesceAReloadOfALongSegment` in `test/routing`.
