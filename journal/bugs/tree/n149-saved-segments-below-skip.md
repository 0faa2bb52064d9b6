# N149: after a skip of MSNs, a restarted edge answered 404 for saved segments

**Found by** an independent tester (a model), with real processes.

**Symptom.** After a takeover that skipped numbers, a restarted edge denied 8 to 19 saved segments of the window, with short segments or a small `retained_segments`.

**Cause.** A relay forwarded a request only within `retained_segments` MSNs of its head, so skipped MSNs counted as segments. A recovering origin had the same rule.

**Fix.** A relay forwards requests down to the oldest MSN that its parents offer. It leaves out only the middle of a hole of more than five times `retained_segments`, so that guessed URLs stay cheap.

**Cost.** A request for a skipped MSN reaches the origin, at most once a second from each node. The tester's reproduction passes in three modes.

**Test.** `TestSegmentsBelowSkippedMSNsAreFetchableOnAColdRelay` in `internal/upstream`.
