# K13: playlist parameters changed during a broadcast

**Found by** the project's own journal: [part rules](part-rules.md) and [encoder outage](encoder-outage.md).

**Symptoms.** `PART-HOLD-BACK` rose when a second variant appeared. `EXT-X-TARGETDURATION` rises when segments become longer, and the `EXTINF` of a single overlong segment is capped.

**Cause of the first.** All sessions shared one playlist, whose hold-back must cover a switch once there are two variants.

**Fix.** A session that joined a single variant cannot switch, so its edge keeps serving it the shorter hold-back. One value for everyone was rejected without a trial: the longer
adds 0.6 s to every single rendition, and the shorter freezes players at switches. A CDN's viewers have no session and still see the change. So does a session that joins within one part of it, or moves to another edge.

**Cost.** While such sessions watch, an edge renders that playlist twice.

**Still open:** the target duration and the cap. No valid playlist lists a pushed segment that exceeds the target duration. Dropping it would lose media, and ending the playlist would end every player.
The [earlier measurements](encoder-outage.md#a-segment-longer-than-the-target-duration) chose the present answer, and nothing new was tried.

**Tests.** `TestSessionKeepsItsPartHoldBackWhenASecondVariantAppears` in `internal/delivery`, and the expected failure `TestTargetDurationIsConstantThroughABroadcast` in `internal/publisher/sequencer`.
