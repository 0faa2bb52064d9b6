# N346: replacing an edge's machine split its pair of neighbors without a report

**Found by** an independent tester, which is a model.

**Symptom.** After the runbook's steps, both machines held both floating addresses, and `status` listed no problem. The later loss of the new machine left both URLs dead for about 40 s.

**Cause.** The neighbor's keepalived configuration holds the replaced machine's address. No step rewrote it, and `status` did not know where the addresses were.

**Fix.** The runbook has that step, and the report of [N341](n341-upgrade-of-neighbors.md) makes the split a critical problem of both edges. It has no further cost, and there was no failed attempt.

**Test.** `TestStatusNamesBothEdgesOfAMovedAddress` in `test/silentedge`. The tester's reproduction passes, because `status` names both edges.
