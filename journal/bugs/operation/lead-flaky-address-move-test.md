# Lead: the test of a returning address failed once

**Found by** CI, in `TestConnectionsAreResetWhenAnAddressLeavesAHealthyMachineAndReturns` in `test/silentedge`, while the machine was slow.

**Symptom.** The owner's keepalived resumed and gave up its addresses, so the neighbor's connections were rightly not reset.

**Cause.** The test requires a healthy owner, but paused keepalived 0.7 s after the edge's start, without checking the track file. That holds 1 until the edge's first fsync of 0 has finished, and for 25 s after a pause of the machine.
The failed run did not record the file, but setting it to 1 by hand gives the same failure.

**Change.** The test waits until the file holds 0 before each signal. Its limits are unchanged.

**The same precondition elsewhere.** `TestConnectionsOfALostMachineAreResetAndItsNeighborServesItsAddresses` requires that a returning machine loses the election, and so needs a healthy neighbor. It failed when the neighbor had been paused for 0.6 s.
It now waits for the neighbor's track file, and passes after that pause.
