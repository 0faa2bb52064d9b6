# N163: an outage of both origins isolated edges during an upgrade

**Found by** an independent tester, which is a model.

**Symptom.** Two edges and three of four regionals were upgraded, and the other nodes ran ea79850. When both origins crashed, one edge answered 503 `isolated` for 0.5 to 1 s.

**Cause.** A relay of ea79850 never announces `lacks_origin`. The edge that watched it therefore claimed a path to an origin when the other edge [compared its fault](../players/n92-cut-off-zone-serves-stale-playlist.md).

**Fix.** An origin announces `confirms_origin`, and each relay passes it on. An edge without that confirmation claims a path only while a stream advances, and only if it has heard of a new segment since the caller's fault began.
The call carries the fault's age for that. Refusing every unconfirmed claim would have been simpler, but a cut-off zone would then serve a frozen playlist until the origins are upgraded.

**Protocol.** The field is new, and ea79850 ignores it. The reproduction, which mixes both releases, now gets only 200 (2 of 2 runs). A zone that is cut off above its regional is still isolated, both with all nodes new and with only the edges new.
A live upgrade of eight nodes from ea79850, from the edges up and with 20 viewers, broke no promise and caused no error.

**Cost.** Until the origins are upgraded, a cut-off edge is isolated up to one segment later, and only if a compared edge follows a live stream.
By reading, a cut further above a relay of ea79850 remains unnoticed until that relay is upgraded, as in that release.

**Tests.** `TestEdgeBelowAnEarlierReleaseIsolatesAnotherOnlyWhileItGetsNewSegments` in `internal/delivery`, and `TestReadyParentOfAnEarlierReleaseDoesNotConfirmAnOrigin` in `internal/failover`.
