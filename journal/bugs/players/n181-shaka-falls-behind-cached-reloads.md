# N181: default Shaka Player with parts stalled repeatedly behind a cache

**Found** while following [a lead](../capacity/lead-nginx-stalls-viewers-of-parts.md) of an independent tester, which is a model.

**Symptom.** With other viewers on the same cache, Shaka Player froze for 0.6 to 1.6 s, two or three times a minute, through nginx and through Varnish. It did not freeze on an edge, or as the cache's only viewer.

**Cause.** The request log shows one reload every 0.21 s, the `PART-TARGET`, for parts of 0.2 s. An edge answers a late reload with the present playlist. A cache answered with the copy that an earlier viewer had fetched,
which adds one part and lived for six target durations. The player therefore lost 5%, which uses up a buffer of 0.6 s in about 12 s, and was 2.5 s behind in the log.

**Fix.** A reload of a part has a shared lifetime of 1 s. The sample nginx changes its key each second, and the sample Varnish keeps it for 0.2 s. Beside 20 other viewers, the player then had no freeze in 65 s through either (one run each).

**Cost.** A cache fetches a reload again for late viewers. Through a cache that only obeys `Cache-Control`, Shaka Player may still stall until its latency has grown by 1 s; that was not run.

**Test.** `TestSharedReloadOfAPartExpiresAfterOneSecond` in `internal/delivery`.
