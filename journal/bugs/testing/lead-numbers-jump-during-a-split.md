# Lead: viewers' numbers jumped during a split network

**Found by** the long promise check with seed 27008, which reported 85 violations of `viewer-sequence`.

**Cause.** The standby's side cannot tell a split from the failure of the writer with one node per tier. Since the fix of [K1](../storage/k1-msn-used-twice.md), its grant skips the MSNs that the unreachable nodes may have used.
The guarantees say so, but the rule still allowed a jump only when the split heals.

**Decision.** The product stays, because without the skip both sides use the same numbers from the first second. The rule now also accepts a jump during a split, if the viewer's node has listed none of the skipped MSNs
and none of the 30 before the new one. The recorded history then has no such violation. The planted fault in which a viewer skips one number during a split is still detected.

**Test.** That planted fault, in `test/promise`.
