# N174: a full edge refused the variant to which it had redirected a viewer

**Found by** an independent tester, which is a model. It was a regression of the fix for [N18](n18-viewers-of-a-stopped-rendition.md).

**Symptom.** On an edge at `max_bandwidth`, one upload of the lowest variant was lost. GStreamer was redirected to the next variant and got 410 there, and three of four players ended.

**Cause.** Admission took the lowest variant from a value that is memoized for all players. It omits a variant only after two gaps, but GStreamer and Chromium's player must leave at one.
The value can also be one segment old when a variant stops, which affected every player.

**Fix.** Before it refuses a variant, the edge looks for a lower one that this player can play now. Without one, it admits the requested variant as the lowest. That also holds for a viewer who arrives from another edge.

**Cost.** During the gaps, the reservations of a full edge can exceed its limit by the difference between the two variants. Every refusal of a variant now inspects the ladder.

**Tests.** `TestFullEdgeServesTheLowestVariantThatAPlayerCanPlay` and `TestArrivingViewerGetsTheLowestVariantThatItCanPlay` in `internal/delivery`.
