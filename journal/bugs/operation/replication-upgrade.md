# A live upgrade with the new replication fields

The fixes of N1, N3, N94, K1, K2 and K21 add optional JSON fields to inventories, claims, grants and ranges. No stored format changed.

Two origins, two shields, one edge and two publishers of ea79850 were replaced one at a time during a pushed stream, from the edge up to the publishers.
One forced takeover ran with origins of both versions, and one with publishers of both. In one run, the edge listed 49 consecutive MSNs with one file each,
every listed segment got 200, and `saved_msn` caught up after each step. No fault was injected with mixed versions.
