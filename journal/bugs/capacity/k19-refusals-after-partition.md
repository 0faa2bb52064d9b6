# K19: after a partition, an edge with room refused joins

It comes from [promise-traces](../../design/testing/promise-traces.md), seed 14100. In the admission simulation, a link that was nearly dead for 8 s then refused or reduced 8 to 15 of 200 joins.

**Cause.** The partition was measured as a very slow link. The estimate rose only as an average of the traffic, which the estimate itself limited.

**Fix.** A capacity is discarded once viewers have received twice as much without a queue. Joins then need [evidence of room](k17-surge-behind-proxy.md), as on a new edge. Seed 14100 of the promise check was not run again.

**Cost.** A link that fails in bursts is measured anew in each.

**Test.** `TestEdgeWithRoomRefusesNobodyAfterAPartition` in `internal/session`.
