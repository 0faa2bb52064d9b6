# Part duration, and latency in real players

## Problem

Shorter parts lower the latency, and cost requests and buffer. Which duration should be the default?

## Method

The test draws the wall clock into each frame, and x264 pushes it by RTMP at 30 frames a second with 1 s segments. Chromium reads
the clock back from every displayed frame. A freeze is 200 ms without a new frame, whether or not the player reports a stall.
Four tiers of two nodes and all players share 8 reserved cores of an AMD EPYC virtual machine. The commands are in
[CONTRIBUTING.md](../CONTRIBUTING.md#players).

"Tuned" hls.js has no worker and `maxLiveSyncPlaybackRate` 1.1. "Documented" replaces that setting with a `timeupdate` handler.

## Durations

Median latency in seconds, on loopback at 1 Mbps, one run of 30 s each. No player froze.

| Part | Requests per viewer-second | segrelay player | Shaka default | hls.js documented | hls.js tuned | hls.js default |
|---|---|---|---|---|---|---|
| 100 ms | 20 | 0.35 | 0.57 | 0.43 | 0.65 | 0.68 |
| **200 ms** | 10 | 0.66 | 0.81 | 0.72 | 1.25 | 1.14 |
| 333 ms | 6 | 1.04 | 1.17 | 1.11 | 1.38 | 1.49 |
| 500 ms | 4 | 1.54 | 1.35 | 1.62 | 1.62 | 1.92 |

200 ms stays the default: it is the longest that keeps Shaka under 1 s. 100 ms doubles the requests and leaves 300 ms of buffer,
while on the household line a part of 6 Mbps sometimes took 200 ms to arrive. No browser ran 100 ms on that line.
With 500 viewers, [an edge spends](bursts.md#small-bodies-and-small-buffers) 1,324, 903, 691 and 612 µs per viewer-second at the four durations.

Tuned hls.js starts at a keyframe and accelerates only with over 1 s buffered, so its latency depends on the moment of its join.
At 200 ms it ranged from 0.84 to 1.25 s. Against one MediaMTX 1.17.1 with the same bytes, segrelay first:

| Run | Shaka default | hls.js tuned | hls.js default |
|---|---|---|---|
| 1 | 0.82, 0.79 | 0.92, 0.75 | 1.05, 1.02 |
| 2 | 0.70, 0.75 | 0.84, 0.99 | 1.07, 1.07 |
| On busy cores | 0.97, 1.18 | 1.00, 1.30 | 3.40, 1.73 |

## Rendition switches

Each link between tiers has 40 ms in each direction. Five players share one line of 80 Mbit/s, 30 ms and 0.05% loss, and switch
between 6 Mbps and a lower rendition twice in 26 s. Median latency, with freezes in parentheses:

| When the segrelay player switches | Run | segrelay player | Shaka default | hls.js documented | hls.js tuned | hls.js default |
|---|---|---|---|---|---|---|
| At any time, as the others do | 100 s | 0.82 (6) | 1.45 (5) | 0.92 (4) | 1.45 (1) | 3.58 (1) |
| After a segment's last part | 200 s | 0.85 (13) | 1.10 (6) | 0.91 (12) | 1.45 (3) | 1.52 (2) |
| When the next segment's first part is listed | 100 s | **0.88 (0)** | 1.41 (2) | 0.93 (8) | 1.44 (1) | 1.38 (1) |

In the first row the segrelay player reported no stall: its buffer never emptied. hls.js loads the new rendition from the last keyframe and
overwrites the frames that are playing, and the picture stands until the next keyframe. Counting `waiting` events would have missed this.

The second row was worse. With nothing newer listed, hls.js loaded the whole finished segment again. In that run and the third, the test also
overrode hls.js's emergency switch, which lengthened some freezes; it no longer does.

The other players still freeze, mostly at switches. A run of ten minutes on busy cores was void, with over 150 freezes per player.

## Faults

| Fault | Runs | Longest freeze of the segrelay player | Its latency 15 s later | Shaka default | hls.js tuned |
|---|---|---|---|---|---|
| The parent in every tier crashes | 1 | None, in any player | 0.65 | 0.70 | 1.02 |
| The same hang | 1 | None, in any player | 0.65 | 0.81 | 0.94 |
| The edge crashes | 1 | 0.4 | 0.65 | 0.70 | 1.00 |
| The edge hangs | 3 | 1.3 to 1.5 | 0.70 to 0.73 | Over 10 | 0.72 to 1.25 |
| The standby takes over | 4 | 0.9 to 2.1 | 0.70 to 0.72 | 1.8 to 2.6 | 0.70 to 1.26 |

Half of the last two rows ran on shared cores. A fourth hang, on overloaded ones, froze every player repeatedly.
Default Shaka never catches up, and waits 10 s for a hung edge. With `liveSync` at a rate of 1.25 it reached 0.83 to 0.95 s,
which is too slow, so the manual gives 1.5.

## Wrong guesses

- **Default hls.js sometimes skips a segment's last part,** freezes for 2 s and stays over 3 s behind. The guess was its 0.2 s tolerance for
  a buffered segment, which a longer last part would avoid. Delaying 16 appends past the last part's listing skipped nothing, so the
  packager was left alone. It was seen only with hls.js's worker, which the documented settings turn off.
- **Default Shaka twice stopped requesting media** after a long stall, while it kept reloading the playlist. The guess was that it had missed a
  segment's end, because that segment's parts were no longer listed. A playlist that lists every part for such clients was built, but
  a minute of delayed reloads did not reproduce the fault without it either. It was dropped, and the cause is unknown.
