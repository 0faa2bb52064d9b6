# K24: default Shaka Player freezes on a lost machine without a neighbor

**Found by** the project's own player tests ([silent-edge](silent-edge.md), [stalled-request](stalled-request.md)). **Open.**

The player waits for its own timeout on a silent connection, and froze for 7.1 s in the test. After a failure, `ContentSteeringManager.banLocation` in Shaka Player 5.3.8 excludes the host name for 60 s,
so a second crash within that time leaves it no edge. No new fix was tried. Steering to a clone on a third edge's host name is the untried option for the second case.

**Test.** `TestDefaultShakaLeavesASilentEdgeInTime` in `test/players`, expected to fail.
