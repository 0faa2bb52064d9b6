# N338: a persistent connection that had waited in the accept queue held a stream for 5 s

**Found by** the project's own test runs: 1 of 80 takeovers of `TestNoViewerStallsAtATakeover` stalled every viewer of parts for 0.6 s.

**Symptom.** A publisher that had just started accepted an HLS encoder's parts for 5 s, and reported that the encoder had supplied no complete segment. A writer started its stream that much later, and a standby was not ready for a takeover.

**Cause.** The connection had waited 10 ms in the accept queue. [Its queue delay](n177-backlog-replayed-at-takeover.md) then applied to every request on it for 5 s, although the later ones were live.
The first segments wait until no queued upload has been read for 0.2 s, and parts arrive more often than that. The live uploads were also dated back by the first one's delay.

**Fix.** After its first upload, a connection leaves the backlog as soon as the publisher has waited 50 ms for its next bytes. Pipelined requests, and those that directly follow a response, keep the delay. So does a first request that follows a TLS handshake.

**Cost.** A distant encoder that sends its backlog on one connection, with a round trip of over 50 ms between requests, has the kernel's time only for the first. The takeover dates the others as it does for a connection that stayed open.

**Tests.** `TestPersistentConnectionLeavesTheBacklogOnceItIsIdle` in `internal/listener`. On two busy cores, 19 of 20 series of up to 20 standby starts had one that took over 3 s. After the fix, none of 240 starts did.
