# N55: a disabled edge drained its viewers to a dead edge, and steering ignored its failure

**Found by** an independent tester, a model. An edge with viewers was disabled, and another one died. The later drain redirected viewers to the dead edge. When a disabled edge went silent instead, steering kept naming it first, and hls.js froze for 26 s.

**Cause.** Disabled edges were missing from every routing table. Such an edge sent no report, and so subscribed to no zone, and its backups did not know its ID.

**Fix.** The tables list disabled edges. They report their health and no room, and count in no zone's totals. A router keeps them apart from the edges that it chooses from, and finds them only for steering.

**Cost.** None was measured. While a parent runs the previous release, it still drops a disabled edge's reports.

**Test.** `TestDisabledEdgeStaysInTheLoadExchange` in `internal/node`.
