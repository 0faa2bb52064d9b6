# K25: one oversized stream failed every edge's health check

**Found in** [the journal](../../design/tree/failover.md#one-streams-fault).

**Symptom.** Two edges served a small stream over links of 80 Mbit/s, and then got joins for one of 128 Mbit/s. Both failed `/livez` in 77 of 100 samples, although the small stream's viewers had no error.

**Cause.** A body that arrived slowly always counted as a fault of the node's link.

**Fix.** The policy remembers the highest rate with which the node has been current. If the streams need more than 1.5 times that while another stream is timely, the link counts as failed only when
[another edge](../players/n92-cut-off-zone-serves-stale-playlist.md) says that it serves the large stream. The same run then had 200 in all 100 samples.

**An edge that follows only that stream** still failed its health check, so all edges could leave their load balancer. It has no other stream to show that its link works, and a failed link may block its calls.
It therefore stays unhealthy until all three compared edges answer, to the signed call `isolated/`, that they cannot fetch the stream either. The oversized stream's backlog also blocked all backfill, so no other stream could start. It now blocks only its own.

With 14 MB/s on two links of 7 MB/s, 50 of 50 health checks then passed. The first join of a small stream succeeded after 19 s, and its viewers had no stall and a worst delay of 2.8 s.

**Cost.** An edge that starts behind a slow link, and is the only one with viewers of the large stream, stays in its load balancer while another stream advances.

**Open.** The edge keeps fetching the oversized stream, so the other streams wait in the same queue, and their delays cause failovers. At 0.7 MB/s the sockets of the test's link hold several seconds, and the small stream stayed isolated even with the change to backfill.
Two ways to empty the queue were rejected by reading, because each can keep a stream isolated on a link that has recovered:

| Option | Problem |
|---|---|
| One record at a time | With a round trip of 200 ms, eight renditions never catch up |
| Suspend the stream | Only a full fetch shows that the link carries it again, and that fills the queue |

Three prototypes then changed the live fetches of an isolated stream. Each ran twice on the test's link of 0.7 MB/s, with a join of the small stream every second for 30 s. None was kept.

| Prototype | Joins of the small stream |
|---|---|
| Single records, and no new one while another has been in flight for 0.1 s | All got 503, as without it |
| One record at a time for the whole stream | All got 503 |
| No fetch at all, as the bound for any such limit | They succeeded after 6 s in one run, and never in the other |

The queue is therefore not the only cause. What else kept the small stream unavailable was not found.

[Short turns on a slow link](../../design/tree/link-sharing.md) later fixed this for links without a proxy (`TestSmallStreamPlaysBesideOneThatExceedsTheLink`). The proxy's own buffers still hold seconds.

**Tests.** `TestStreamThatTheLinkNeverCarriedDoesNotIsolateTheNode` and `TestOnlyStreamIsolatesTheNodeUnlessNoEdgeCanFetchIt` in `internal/failover`; `TestOversizedStreamIsALocalFaultOnlyWhileAnotherEdgeServesIt` and
`TestOversizedStreamIsACommonFaultOnlyWhileTheOtherEdgesAreIsolatedForIt` in `internal/delivery`; `TestBacklogOfAnOversizedStreamDoesNotBlockTheBackfillOfAnother` in `internal/upstream`;
`TestEdgesThatFollowOnlyAnOversizedStreamStayHealthy` in `test/faults` (long mode). `TestSmallStreamIsServedBehindTheQueueOfAnOversizedOne` there is expected to fail.
