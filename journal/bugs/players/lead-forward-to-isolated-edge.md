# Lead: a session was forwarded to an edge that is isolated for its stream

**Found by** a tester's reading, and confirmed with three handlers in a unit test. It was not run as processes.

**Symptom.** An edge that cannot fetch one stream, while another advances, reports itself healthy and with room. A lagging or draining edge forwarded sessions of that stream to it, and they got 503.
A player that does not remember redirects was sent there again at each reload.

**Fix.** Such an edge passes a forwarded session on, or returns it to the sender if no edge has room. `segrelay-via` keeps the sender from choosing it again for that request.

**Rejected.** Reporting no room while any stream is isolated. One oversized stream would then remove the whole reserve.

**Test.** `TestSessionThatIsForwardedToAnEdgeWithoutItsStreamIsServed` in `internal/delivery`.
