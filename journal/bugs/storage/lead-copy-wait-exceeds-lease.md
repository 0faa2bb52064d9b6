# Lead: the waits for a grant exceed the lease

**Found by** a review of the code (by a model). `maxCopyWait` and `resolvePendingGrant` each wait up to 3 s, and the new lease lasted 2 s.

**Reproduced** in the simulation, in a small cluster: the newest records are on one origin, and the other needs 2.5 to 3 s to copy them. The fenced writer took the stream back before the standby had its grant.

**Fixed** together with [N2](n2-lease-expires-before-grant.md). During both waits the claimant repeats its claim every 100 ms, and each answer starts its lease again.
That alone was not enough: the other origin's lease expired, and the copying origin consented because it held nothing newer.

**Test.** The odd seeds of `TestSlowGrantSchedules` in `test/simulation`. Seeds 1 to 11 failed without the fix.
