# Part rules at any frame rate

> `PART-TARGET` follows only the configuration; a part may end within a frame; records carry the hold-back. Constant at any frame rate, for 24 ms of hold-back.

## Problem

`PART-TARGET` was `part_duration` rounded to the first segment's frames. A reconnection at 24 frames a second changed it from 0.202 to 0.211 s, and `PART-HOLD-BACK` with it, although HLS
lets neither change. At a variable frame rate, a part was closed before a frame that did not fit, which left dependent parts of 100 ms, under the required 85%.

## The target

| Option | Result |
|---|---|
| Keep the first run's target | Not built. A standby cuts its parts before it knows the active publisher's target. |
| `part_duration` plus 2 ms | At 24 frames a second, four frames are 83% and five are too long, so every part would end within a frame. |
| **`part_duration` plus 5%** | 0.21 s holds whole frames at 23.976, 24, 25, 29.97, 30, 50 and 60 a second. It adds 24 ms to the hold-back of a single rendition. |

No target has a frame boundary in range at every rate. If none lies between 85 and 100%, the part ends after `part_duration`, within a frame. A part was already defined as an interval
with the samples that start in it, so its last picture outlasts it, as audio frames always have. The error does not accumulate, and a player never gets less than the playlist promises.

## The hold-back

With several variants, each edge derived the [hold-back](../players/part-hold-back.md) from the parts in its window. It was 1.25 s at 30 frames a second and 1.3 s at 24, and any pause or late keyframe raised it
for the length of the window. Counting parts instead of their durations has the same fault, and deriving it from the target duration would lose the gain of short keyframe intervals.

The packager now proposes a value from the keyframe interval. The sequencer keeps the first, writes it into every record, and later writers inherit it, as they do the target duration.
It still changes once when a stream gets its second variant, because a single rendition would otherwise pay 0.6 s for nothing. Pushed parts keep the derived value.
