# N62: a shared session got its byte rate again on every edge

**Found by** an independent tester, which is a model.

**Symptom.** Thirty clients used one session's URLs on six edges, and got 180 Mbit/s instead of 34.

**Cause.** Each edge has its own token bucket for a session, and nothing added them up.

**Fix.** A session's sample carries the share of the rate that it uses on that edge, averaged over 10 s. If the shares of overlapping periods add up to 80%, the origins send a rule
that divides the rate on every edge. The divisor is the sum of the shares over the largest one. It approaches the number of edges as clients exhaust each, but stays 1 for a player
that gets only its audio or playlists elsewhere. Ending a session on three edges was rejected, because a player behind a shared host name may use that many.

**What remains.** Each edge grants one burst before the rule arrives. A session without a JWT is reported only from edges where it uses half of its rate, because reporting all of them
would cost 2 MB/s at full scale, and its clients could simply join.

**Cost.** Two bytes for each sample, and one atomic addition for each media response.

**Tests.** `TestSharedSessionHasOneByteRateOnAllEdges` in `internal/delivery`, and `TestByteRateIsDividedOnlyAmongEdgesThatUseItUpTogether` in `internal/audience`.

**Protocol.** Rules have the new field `byte_rate_divisor`. The division begins once the origins, which are upgraded last, send it.
