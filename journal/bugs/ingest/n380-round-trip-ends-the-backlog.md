# N380: a takeover replayed an outage if the encoder's persistent connection had a round trip of over 50 ms

**Found by** an independent tester, which is a model. It is a regression of the fix of [N338](n338-persistent-connection-stays-in-the-backlog.md).

**Symptom.** A publisher was down for 10 s behind its socket unit, and took over as soon as it ran again. Viewers saw 9 to 10 s twice.

**Cause.** The listener took one round trip between two requests for an idle client, so the backlog seemed to end after the first upload.

**Fix.** A connection leaves the backlog when its idle time adds up to the time for which it had waited.

**Rejected by reading.** Adding the socket's round-trip time to the threshold would miss an encoder behind a proxy.

**Cost.** N338 remains after a real outage: a stream with parts on a persistent connection is held for up to 5 s. A repeat ranks above that delay.

**Test.** a test of distant encoders, since deleted, in `internal/listener`. The tester's reproduction passes.

**Superseded** by [one time axis](../../design/storage/one-time-axis.md): a round trip ends the connection's backlog again, and `TestTakeoverDoesNotReplayTheBacklogOfABlockingEncoder` covers the replay.
