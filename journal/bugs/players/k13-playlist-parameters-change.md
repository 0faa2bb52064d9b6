# K13: playlist parameters changed during a broadcast

**Found by** the project's own journal: [part rules](../../design/ingest/part-rules.md) and [encoder outage](../../design/players/encoder-outage.md).

**Symptoms.** `PART-HOLD-BACK` rose when a second variant appeared. `EXT-X-TARGETDURATION` rises when segments become longer, and the `EXTINF` of a single overlong segment is capped.

**Cause of the first.** All sessions shared one playlist, whose hold-back must cover a switch once there are two variants.

**Fix.** A session that joined a single variant cannot switch, so its edge keeps serving it the shorter hold-back. One value for everyone was rejected without a trial: the longer
adds 0.6 s to every single rendition, and the shorter freezes players at switches. A CDN's viewers have no session and still see the change. So does a session that joins within one part of it, or moves to another edge.

**Cost.** While such sessions watch, an edge renders that playlist twice.

**Still open, and no fix is possible:** the target duration and the cap. The first playlist must state the target duration before later segments exist, and a pushed segment is opaque, so the publisher cannot cut it.
For a segment that exceeds the target, a playlist can only raise the target, state a shorter `EXTINF`, list an invalid one, omit the segment, or end. Omitting loses accepted media, and ending stops every player.
The first three were [measured](../../design/players/encoder-outage.md#a-segment-longer-than-the-target-duration), which chose the present answer. Only a first target of 2 minutes, the limit on segments, always holds, and players would then be 6 minutes behind.

**Still open: the hold-back on another edge, and behind a CDN.** The server must know how many variants the viewer joined, or give everyone one value.

| Option | Result |
|---|---|
| The longer value for every stream from its start | Not built. It breaks the [documented latency](../../../docs/low-latency.md#measured) of a single rendition: with that hold-back, Shaka Player and hls.js have 1.3 to 1.6 s instead of 0.7 to 0.9 s |
| The shorter value for good, once a stream has begun with one variant | Not built. Viewers who join later [freeze at switches](../../design/players/part-hold-back.md#a-ladder-on-loopback) |
| A flag in the session token | Tried. An edge of ea79850 answered 403 to such a session, so every viewer of a single variant would lose the failover during an upgrade. It needs one release that accepts the flag before one that sets it, and a CDN's viewers have no token |
| A query parameter in the playlist URIs of a single variant | Not tried. It would cover both cases, but changes the URIs of every such stream, which needs the whole player matrix and the sample caches to be run again |

**Tests.** `TestSessionKeepsItsPartHoldBackWhenASecondVariantAppears` and the expected failure `TestSessionKeepsItsPartHoldBackOnAnotherEdge` in `internal/delivery`, and the expected failure `TestTargetDurationIsConstantThroughABroadcast` in `internal/publisher/sequencer`.
