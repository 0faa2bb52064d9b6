# N165: a node that had passed a later writer's end never ended its playlist

**Found by** a review of the code (by a model), and reproduced with real processes.

**Symptom.** The writer, an origin and a shield were cut off, the standby took over, and the operator ended the stream. After the network had healed, that shield's playlist never got `EXT-X-ENDLIST`.
The same follows if the first record after a [skip](../storage/k1-msn-used-twice.md) is an end.

**Cause.** The end has the MSN after the standby's last segment. A node that had listed the cut-off writer's record for that MSN only stored the end as the other record of a fork.

**Fix.** An operator's end of a later epoch ends such a node's playlist where it stands, and the next broadcast starts a new one. An automatic end does not, because the other encoder may be live.
Placing the end above the skipped MSNs was rejected by reading: every other node's playlist would start again without its last segments.

**Cost.** Those viewers get the few segments after the operator's end.

**Test.** `TestLaterEpochsEndBelowTheHeadEndsThePlaylist` in `internal/cache`. With real processes, the shield's playlist ended with and without parts.
