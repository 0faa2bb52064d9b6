# N217: a takeover beside a paused origin stalled all viewers of parts

**Found by** a run of the long tests (by a model). In 4 of 4 cases of `TestNoViewerStallsAtATakeover` with a paused origin, all 31 viewers of parts stalled for 0.15 to 1 s. Commit ea79850 stalled none.

**Cause.** The fix of [N2](n2-lease-expires-before-grant.md) put the other origin into the survey of the first tier. The grant waited 0.6 s for it, and that tier never covered the tree.
One failed node in each lower tier then also caused a needless skip of MSNs.

**Fix.** The survey asks only relays. Two further runs of the four cases had no stall.

**Cost.** None.

**Test.** `TestShieldsCoverTheTreeWithoutThePeerOrigin` in `internal/origin`, and the long mode of the test above.
