# N494: the second origin's fence admitted a segment that the accepted grant lacked

**Fixed. Found by** seed 553 of `TestSlowPublisherSchedules`, which runs 400 by default.

The origins did not reach each other, the writer was late on both, and both granted the standby's epoch. The standby accepted the first grant at once,
because its [fence](../../design/storage/takeover-beside-hung-nodes.md) made it final. But the other origin had one more segment, and a relay keeps only the last
fence of an epoch. One shield listed that segment, and another the new writer's under the same number.

The standby now relies on a fence only if the other origin has not reported an expired lease too. Otherwise it waits for that origin to adopt the epoch, as in cf66230.
A hung origin reports nothing, so it delays no takeover. `TestSecondOriginsFenceGivesNoNumberTwoSegments` replays the seed.

| 2,000 schedules of that scenario | Forks |
|---|---|
| cf66230 | 0 |
| With fences | 1 |
| Now | 0 |

The trace does not show fences, so the replacement of the fence is inferred from the code. An origin that grants without having reported its expiry can still replace one; no schedule has shown that.
A fence per origin would close that case, but would stop the relays for 3 s whenever the standby accepts the grant with more segments.
