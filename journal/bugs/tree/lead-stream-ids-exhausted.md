# Lead: a peer connection was kept after its last HTTP/2 stream ID

**Found by** independent testers, which are models.

**Symptom.** Confirmed by reading `net/http`, not reproduced: it takes 2^30 requests, which is 124 days at 100 a second, or under three days at 5,000.
The client then refuses every request, but keeps the connection and answers pings. `Conn.Err` stays nil, so a publisher never dialled that origin again.

**Fix.** `peer.Conn` closes itself after 2^29 requests. Every caller already dials again after a closed connection, and repeats what was in flight.

**Cost.** One reconnection after that many requests.

**Test.** `TestConnectionEndsBeforeItsStreamIDsAreExhausted` in `internal/peer`, which sets the counter.
