# N129: `/join` refused a small stream that fitted

**Found by** an independent tester, a model. Two edges with `max_bandwidth: 10Mbps` had one viewer of 6 Mbit/s each. `/join` for a stream of 32 kbit/s, which they had not loaded, got `503 no-edge` on every try, although an edge's own join URL admitted it.

**Cause.** An edge's room is that for its latest join. A `/join` for a smaller stream corrected it only if the edge held that stream, and a refused `/join` did not load it.

**Fix.** Before it refuses a `/join` for a stream that it does not hold, an edge that has any bandwidth and viewer slots left loads the stream and routes the join again.

**Cost.** Such an edge follows the stream for a minute even if it then refuses the join. Only the edge that was asked corrects its room: the reports of the others carry one figure, which is not for each stream.

**Test.** `TestEdgeThatIsFullForALargerStreamLoadsAColdOneForAJoin` in `internal/delivery`.
