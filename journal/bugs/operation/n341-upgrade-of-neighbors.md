# N341: the documented upgrade of two neighbors closed both floating addresses

**Found by** an independent tester, which is a model.

**Symptom.** After the upgrade's restart of keepalived on one edge, its neighbor held both addresses for 30 s. Nothing said so, and the neighbor's restart then closed both URLs for over 2 s. ffmpeg ended.

**Cause.** An edge told only its router which floating addresses it held. The procedure waited for `/readyz` alone.

**Fix.** Each edge reports the addresses that it lacks and those of its neighbor that it holds, and either is a critical problem of `status`. The runbook and the upgrade step wait for that.
A restart of the holder still closes both addresses, so the tester's reproduction, which reads `status` but does not wait, still fails. Its control, which waits for the addresses, passes.

**Rejected by reading.** A failing `/readyz` would need no new step, but it means that a node is caught up and not draining, and an edge must run before keepalived gives it an address.

**Cost.** `status --check` fails for the 30 s in which an address returns. Reports have the optional fields `missing_addresses` and `neighbor_addresses`.

**Test.** `TestStatusNamesBothEdgesOfAMovedAddress` in `test/silentedge`.
