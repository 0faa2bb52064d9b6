# N246: a forwarded viewer was refused although its first edge had room

**Found by** the long mode of `TestFullEdgesFailInTurnWhileClientsWait`, on busy cores: 10 watching viewers got 503 with `Retry-After` among 20 faults of four full edges. One further run before the fix passed, and so did one of ea79850, which has the same rule.

**Cause,** inferred from one viewer's record and shown in a unit test. The viewer had followed redirects away from its first edge for a minute. Its present edge left, a full edge refused it, and its first edge served it 0.3 s later.
A session that does not play on an edge was never forwarded to one in its `segrelay-via`, which includes the first edge however long ago that redirected it.

**Fix.** From the second entry on, a full edge already waits for new reports. If only a visited edge then reports room, it chooses that one. The limit of four redirects still ends any loop.

**Cost.** If that report is wrong, the viewer reaches the CDN or the lowest rendition up to two redirects later.

**Test.** `TestFullEdgeForwardsToAVisitedEdgeIfOnlyThatHasRoom` in `internal/routing`.
