# N113: a stream above the origins' limit was discarded silently

An independent tester (a model) started a stream after 1,024 others had had segments within the hour. Every upload got 200, none was published, and neither the publisher nor `segrelay status` listed a problem.

**Cause.** The limit was an ordinary refusal of a claim, so the only publisher took itself for the standby.

**Fix.** The refusal is marked. The publisher reports it as a problem and answers further segments with 507, which `status` shows as rejected uploads. It keeps claiming, and accepts segments again once an origin has room.

**Cost.** The segments before the first refusal are still accepted; the problem covers them.

**Test.** `TestStreamAboveTheOriginsLimitIsRefusedUntilOneExpires` in `internal/origin`.
