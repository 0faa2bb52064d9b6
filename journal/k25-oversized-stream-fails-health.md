# K25: one oversized stream failed every edge's health check

**Found in** [the journal](failover.md#one-streams-fault).

**Symptom.** Two edges served a small stream over links of 80 Mbit/s, and then got joins for one of 128 Mbit/s. Both failed `/livez` in 77 of 100 samples, although the small stream's viewers had no error.

**Cause.** A body that arrived slowly always counted as a fault of the node's link.

**Fix.** The policy remembers the highest rate with which the node has been current. If the streams need more than 1.5 times that while another stream is timely, the link counts as failed only when
[another edge](n92-cut-off-zone-serves-stale-playlist.md) says that it serves the large stream. The same run then had 200 in all 100 samples.

**Cost.** An edge that starts behind a slow link, and is the only one with viewers of the large stream, now stays in its load balancer. A node that follows only the oversized stream still fails its
health check, and the small stream's delays behind the large one still cause failovers.

**Tests.** `TestStreamThatTheLinkNeverCarriedDoesNotIsolateTheNode` in `internal/failover`, and `TestOversizedStreamIsALocalFaultOnlyWhileAnotherEdgeServesIt` in `internal/delivery`.
