# Lead: the lag comparison with an edge of ea79850 counts as local lag

**Found by** a model, by reading. Confirmed by reading, not run, and left as it is.

An edge of ea79850 answers the call with 404, as a newer one does that lists more. A lagging edge then answers its held preload hints with 503.
That is what ea79850 does without any comparison, so a session whose other edge is not upgraded yet only lacks the fix of [K22](k22-held-hint-gets-503.md).

Counting that answer as common lag would keep viewers of parts on an edge that really lags until it is isolated, which is worse than either release.
