# N493: a relay that did not hold the stream ignored its fence

**Fixed. Found by** a review of the [takeover beside hung nodes](../../design/storage/takeover-beside-hung-nodes.md), and reproduced only on a `cache.Store`.

`Store.SetFence` dropped the fence of a stream that the relay did not hold, yet the relay answered the survey, so the origin counted its tier as fenced.
A first viewer could then make that relay fetch from the origin that had not learned of the new epoch, and list a segment of the replaced writer
under a number that the new writer uses too. The simulation missed it because its shields always follow the stream.

The fence now applies to such a relay too, for up to 1,024 streams. `TestFenceAppliesToAStreamThatTheNodeFollowsOnlyLater` failed before.
A relay that restarts during the 3 s still loses its fence, and one of cf66230 sets none, which is one more reason to upgrade the relays before the origins.
