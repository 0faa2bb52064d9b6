# N126: a refused switch was admitted into the backup edge's reserve

**Found by** an independent tester, a model. Default Shaka Player got `410 switch-held` from its edge, and then 200 for the same variant from its equally full backup. With scripted viewers that retry likewise,
edges limited to 24 Mbit/s carried 94 Mbit/s together instead of 72, and a crash then locked viewers out. That a session which resumes after its idle timeout could do the same was read from the code, and the test confirmed it.

**Cause.** An edge admitted any variant of a session that did not play there as that of an arriving viewer. It could not tell a switch from a failover.

**Fix.** A session remembers its variant after its idle timeout. If an arriving session requests a higher or unknown one that a switch would not get, the edge asks the session's other listed edge, in the new call `coverage`.
That edge relays the call if it has forwarded the session. The request gets 410 only if an edge knows a lower variant of the session and none knows one as high. An edge that is down or does not answer counts as a failover.

That rule refused watching viewers, and [N191](n191-stale-variant-refuses-viewer.md) limits it to variants after which the viewer cannot have played elsewhere.

**Rejected.** Deciding from the load reports alone would refuse a viewer who has lost only its own path to a healthy edge. Telling the backup of each refusal would cost a call even for players that never retry.

**Cost.** Such an arrival waits for one call: at most 0.6 s, or until the other edge is reported down. A session that no edge remembers, 30 s after its last request, can still resume with any variant.
The decision is made at the playlist, since a listed segment is never refused.

**Protocol.** The previous release answers the call with 404, which means that it does not know the session. That follows from its code: the edges of the [live upgrade](../operation/n137-dead-edge-of-a-changed-zone.md) were not full, so they made no such call.

**Tests.** `TestRefusedSwitchDoesNotTakeTheBackupsReserve`, `TestSessionResumesInTheReserveOnlyWithItsPreviousVariant` and the others in `internal/delivery/switch_at_arrival_test.go`.
