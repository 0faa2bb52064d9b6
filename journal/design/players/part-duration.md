# Part duration, and latency in real players

> Parts of 200 ms. 0.6 to 0.8 s from capture to screen on loopback.

## Problem

Shorter parts lower the latency, and cost requests and buffer. Which duration should be the default?

## Method

The test draws the wall clock into each frame, and x264 pushes it by RTMP at 30 frames a second with 1 s segments. Chromium reads
the clock back from every displayed frame. A freeze is 200 ms without a new frame, whether or not the player reports a stall.
Four tiers of two nodes and all players share 6 reserved cores of an AMD EPYC virtual machine. The commands are in
[CONTRIBUTING.md](../../../CONTRIBUTING.md#players).

"Tuned" hls.js has no worker and `maxLiveSyncPlaybackRate` 1.1. "Documented" replaces that setting with a `timeupdate` handler.

## Durations

Median latency in seconds, with freezes in parentheses, in one run each. Loopback has one rendition of 1 Mbps, for 30 s.
The household line has four renditions and 28 switches in two minutes, behind 40 ms round trips between tiers.

| Part | Path | segrelay player | Shaka default | hls.js documented | hls.js tuned | hls.js default |
|---|---|---|---|---|---|---|
| 100 ms | Loopback | 0.39 | 0.44 | 0.42 | 0.55 | 0.55 |
| | Household | 0.63 | 1.82 | 1.58 | 1.57 | 2.18 (1) |
| **200 ms** | Loopback | 0.76 | 0.67 | 0.74 | 0.74 | 0.82 |
| | Household | 0.96 | 1.56 | 1.47 | 1.47 | 1.92 |
| 333 ms | Loopback | 1.13 | 0.91 | 1.13 | 1.37 | 1.19 |
| | Household | 1.32 | 1.16 (9) | 1.32 (1) | 1.49 | 1.61 |
| 500 ms | Loopback | 1.65 | 1.20 | 1.60 | 1.62 | 1.87 |
| | Household | 2.00 | 1.37 | 1.72 | 1.72 | 2.12 |

With 500 viewers, [an edge spends](../transport/bursts.md#small-bodies-and-small-buffers) 1,324, 903, 691 and 612 µs per viewer-second at the four durations.

200 ms stays the default: it is the longest that keeps every player under 1 s on loopback. In a ladder, 100 ms helps only the segrelay player,
because [the hold-back](part-hold-back.md) follows the keyframe interval. It also doubles the requests, and Shaka never left the lowest
rendition in two runs, because it ignores downloads under 16 kB. At 333 ms Shaka starts too close to the live edge, since it counts the hinted part as listed.

## Against MediaMTX

One MediaMTX 1.17.1 got the same bytes. segrelay is first, and no player froze during the measurement.

| Run | Shaka default | hls.js tuned | hls.js default |
|---|---|---|---|
| Before [the corrections of the start](part-hold-back.md#other-causes) | 0.86, 0.81 | 0.88, 1.14 | 1.11, 1.14 |
| 1 | 0.59, 0.76 | 0.77, 0.79 | 0.84, 2.91 |
| 2 | 0.64, 0.71 | 0.79, 0.62 | 0.79, 0.86 |
| 3 | 0.62, 0.73 | 0.82, 1.27 | 0.83, 0.77 |

Tuned hls.js keeps the latency of its join, so single runs go either way. Over seven joins to each server, the medians were 0.81 and 0.86 s, and Shaka's 0.64 and 0.77 s.

## When the segrelay player switches

These earlier runs had a hold-back of 0.6 s, 80 ms round trips between tiers, and five players on one line.

| Moment | Run | Median | Freezes |
|---|---|---|---|
| After any part, as the others do | 100 s | 0.82 | 6 |
| After a segment's last part | 200 s | 0.85 | 13 |
| **When the next segment's first part is listed** | 100 s | 0.88 | 0 |

In the first row the player reported no stall, so counting `waiting` events would have missed the freezes.
The second row was worse: with nothing newer listed, hls.js loaded the whole finished segment again.

## Wrong guesses

- **Default hls.js sometimes skips a segment's last part,** freezes for 2 s and stays over 3 s behind. The guess was its 0.2 s tolerance for
  a buffered segment, and was dropped when 16 delayed appends skipped nothing. It was right. In three later stalls hls.js's state showed the segment as complete
  and its last part as not loaded. In two traces, that part was listed 5 ms after the download of its predecessor. It is [corrected for joins](part-hold-back.md#other-causes), and was seen only
  with hls.js's worker, which the documented settings turn off.
- **Default Shaka twice stopped requesting media** after a long stall, while it kept reloading the playlist. The guess was that it had missed a
  segment's end, because that segment's parts were no longer listed. A playlist that lists every part for such clients was built, but
  a minute of delayed reloads did not reproduce the fault without it either. It has not recurred with [the short window](latency-recovery.md).
