# N338: a persistent connection that had waited in the accept queue held a stream for 5 s

**Found by** the project's own test runs: 1 of 80 takeovers of `TestNoViewerStallsAtATakeover` stalled every viewer of parts for 0.6 s.

**Symptom.** A publisher that had just started accepted an HLS encoder's parts for 5 s, and reported that the encoder had supplied no complete segment. A writer started its stream that much later, and a standby was not ready for a takeover.

**Cause.** The connection had waited 10 ms in the accept queue. [Its queue delay](n177-backlog-replayed-at-takeover.md) then applied to every request on it for 5 s, although the later ones were live.
The first segments wait until no queued upload has been read for 0.2 s, and parts arrive more often than that. The live uploads were also dated back by the first one's delay.

**Fix.** After its first upload, a connection leaves the backlog once its waits of 50 ms or more for the client's next bytes add up to its queue delay. The first version needed only one such wait, which caused [N380](n380-round-trip-ends-the-backlog.md). Pipelined requests, and those that directly follow a response, keep the delay. So does a first request that follows a TLS handshake.

**Open.** After an outage of the publisher, the hold still lasts about as long as that outage, and at most 5 s. At the socket, live parts look like the round trips of a distant encoder's backlog.
`TestLivePartsAfterALongOutageLeaveTheBacklog` shows it.

**Tests.** `TestPersistentConnectionLeavesTheBacklogOnceItIsIdle` in `internal/listener`. On two busy cores, 19 of 20 series of up to 20 standby starts had one that took over 3 s. With the first version of the fix, none of 240 starts did.

**Fixed again** with [one time axis](../../design/storage/one-time-axis.md): a connection leaves the backlog when its client is first idle, which no longer replays the outage. The expected failure is a plain test.
