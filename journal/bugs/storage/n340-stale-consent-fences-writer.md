# N340: an old request for consent fenced a healthy writer when a hung origin resumed

**Found by** an independent tester, which is a model.

**Symptom.** An origin hung, and the writer paused for 1 s but kept the stream. When the origin resumed 20 s later, the writer was fenced. If the standby had died meanwhile, the stream stood still for 2.1 s.

**Cause.** The other origin had asked for consent during the writer's pause, given up, and then refused the claim itself. Its request waited in the hung origin's socket, and that origin's restarted lease had no evidence against it.

**Fix.** For 2 s after a pause of over 1 s, an origin waits 25 ms before it consents. It ignores the request if its cancellation, which is queued behind it, arrives in that time.
With real processes, the writer was fenced in 3 of 5 trials without the fix, and in 0 of 8 with it.

| Failed attempt | Result in `test/simulation` |
|---|---|
| Ignore cancelled requests after an isolation too | When one origin is slow and cut off, and then the other fails, shields skipped MSNs. The delayed request lets that takeover succeed without a skip |
| The same, only for requests that are over 2 s old | 6 of 100 such schedules with parts still skipped |

**Cost.** A consent in those 2 s takes 25 ms longer. A request that was delayed by a failed link between the origins [still succeeds](../../design/storage/lease.md), also if a pause followed.

**Test.** `TestResumedOriginAdoptsAClaimOnlyIfItsPeerStillWaits` in `internal/origin`. The origins of `test/simulation` follow the same rule.
`TestReconnectedOriginIgnoresACancelledRequestForConsent` in `internal/origin` is an expected failure for the failed link.
