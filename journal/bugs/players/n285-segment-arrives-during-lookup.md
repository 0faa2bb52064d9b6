# N285: a segment that arrived during its lookup got 404

**Found by** a developer (a model), who read the code after a saved audio segment had got 404 on an overloaded edge.

**Cause.** After a miss, the edge looked up the MSN again, and took a hit for a record with another file name. If the segment had arrived between the two lookups, and the request had waited for 1 s, it got 404 at once.
An edge that catches up wakes such a request with each segment before it, and small segments follow each other closely. Parts took the same path.

**Fix.** The second lookup compares the file name. There is no cost.

**Not shown on real processes.** 34,200 requests that waited for a burst of segments all got 200 on two cores. The observed 404 may also have been [N284](n284-unannounced-msn-gets-400.md).

**Test.** `TestSegmentThatArrivesDuringItsLookupIsServed` in `internal/delivery`.
