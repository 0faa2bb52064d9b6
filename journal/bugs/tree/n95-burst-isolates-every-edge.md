# N95: the burst after an outage of the publisher's link isolated every edge

**Found by** an independent tester, which is a model.

**Symptom.** The publisher was cut off from the origins for 20 s, and the edges' links had 2.2 times the stream's rate. When the link returned, all edges answered `503 isolated` and failed `/livez` for 14 s.

**Cause.** A record's delay counted from when a parent first held it. All 20 records of the backlog were held at once, so the sixth was 2.5 s late however well the edge progressed.

**Fix.** For isolation and lag, a record is awaited no earlier than 0.8 of its predecessor's duration after that one was. A stream that arrives in real time is judged as before. So is a node that
was paused or had no path to an origin since it was last current, because other edges are ahead of it.

Skipping to the live edge was rejected, because the viewers who waited would skip numbers.

**Cost.** An edge serves playlists that are behind the origins' while it receives the backlog, and a viewer who joins then starts that far behind.

**Test.** `TestBurstIsolatesOnlyANodeThatIsSlowOrHasMissedAnnouncements` in `internal/failover`.
