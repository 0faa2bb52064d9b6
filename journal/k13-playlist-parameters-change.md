# K13: playlist parameters changed during a broadcast

**Found by** the project's own journal: [part rules](part-rules.md) and [encoder outage](encoder-outage.md).

**Symptoms.** `PART-HOLD-BACK` rose when a second variant appeared. `EXT-X-TARGETDURATION` rises when segments become longer, and the `EXTINF` of a single overlong segment is capped.

**Cause of the first.** All sessions shared one playlist, whose hold-back must cover a switch once there are two variants.

**Fix.** A session that joined a single variant cannot switch, so its edge keeps serving it the shorter hold-back. One value for everyone was rejected without a trial: the longer
adds 0.6 s to every single rendition, and the shorter freezes players at switches. A CDN's viewers have no session and still see the change. So does a session that joins within one part of it, or moves to another edge.

**Cost.** While such sessions watch, an edge renders that playlist twice.

**Still open, and no fix is possible:** the target duration and the cap. The first playlist must state the target duration before later segments exist, and a pushed segment is opaque, so the publisher cannot cut it.
For a segment that exceeds the target, a playlist can only raise the target, state a shorter `EXTINF`, list an invalid one, omit the segment, or end. Omitting loses accepted media, and ending stops every player.
The first three were [measured](encoder-outage.md#a-segment-longer-than-the-target-duration), which chose the present answer. Only a first target of 2 minutes, the limit on segments, always holds, and players would then be 6 minutes behind.

**Still open, and not built:** the hold-back behind a CDN. Its viewers share one playlist, so it is constant only if every single rendition has the longer value from the start. That is 0.6 s more with keyframes every second,
for every such stream, to avoid one rise in those that gain a variant. It also needs a new field in the records, because edges apply the present one to single variants too.

**Tests.** `TestSessionKeepsItsPartHoldBackWhenASecondVariantAppears` and the expected failure `TestSessionKeepsItsPartHoldBackOnAnotherEdge` in `internal/delivery`, and the expected failure `TestTargetDurationIsConstantThroughABroadcast` in `internal/publisher/sequencer`.
