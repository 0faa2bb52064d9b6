# N230: a held preload hint got 503 although the viewer's other edge was no better

**Found by** a review of the fix of [K22](k22-held-hint-gets-503.md) (by a model). It was reproduced in unit tests, and not with real processes.

**Symptom.** While all parents lagged, an edge refused held hints if the session's other edge was 120 ms away, had just crashed, or was reported as failed. In the last two cases the player had nowhere to go,
and a crashed edge's result applied to every session of that rendition for 1 s.

**Cause.** The call's 0.2 s included the TCP and TLS handshakes, and every failure of the call counted as local lag.

**Fix.** Each completed handshake restarts the 0.2 s. A session whose other edge is unhealthy or refuses connections keeps waiting, and takes no part in the comparison.

**Cost.** The move off an edge that really lags can take 0.6 s on a distant path. If a firewall rejects the calls between edges, viewers of parts leave a lagging edge only when it is isolated.

**Test.** `TestHeldPreloadHintIsNotRefusedForAnOtherEdgeThatIsDistantOrDown` in `internal/delivery`.
