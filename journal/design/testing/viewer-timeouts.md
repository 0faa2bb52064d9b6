# The simulated viewer waits as long as default players do

> Simulated viewers wait 10 s, as default players do. The servers must close a silent connection; a hung zone costs 0.5 s instead of 2.2.

## Problem

The simulated viewer left a silent edge after 1.5 to 3 s, and after about 1.1 s with parts. Only tuned players do that, so the figures for a hung edge measured our own settings, and hid that default
Shaka Player broke P5.

## The players' values

| Player and source | Playlist | Segment or part |
|---|---|---|
| hls.js 1.7.4, `src/config.ts` and `src/loader/playlist-loader.ts` | 10 s to the first byte, 20 s in all. For a reload of parts, three part durations or 0.8 target durations, whichever is longer | 10 s to the first byte, 120 s in all |
| Shaka Player 5.3.8, `lib/net/backoff.js` | 10 s to the first byte, 5 s between bytes, 30 s in all | The same |
| video.js 8.24.1, `dist/video.js` | 45 s by default | 1.5 target durations, or no limit on the last playable rendition |

## Options

| Option | Verdict |
|---|---|
| Give a third of the viewers each player's values | A figure would then depend on the mix, and the short timeouts would let some viewers pass without the servers' help. |
| The longest value of each | 45 s only makes a failing test slower. Any of these breaks P5. |
| **10 s of silence, with hls.js's totals** | Two of the three players use it, and it exceeds every buffer. |

The poll that followed a timed-out reload, to tell an encoder's outage from a hung edge, was the segrelay player's and is deleted. So is the factor of three for a viewer without a backup.

## Result

With the new timeouts and nothing else, a silent server costs a delay of 10.0 s and a stall for every viewer, which a unit test now pins. With the [watchdog](../players/silent-edge.md), the hang of a zone
with 400 of 1,200 viewers costs a worst delay of 0.5 s in one run and no stall. The tuned viewers had needed 2.2 s.

Two tests changed their meaning. The zone that `test/routing` cuts off has no neighbors, so nothing can close its connections. Its viewers now state the old timeouts, and `test/silentedge` cuts off a zone
with neighbors under the new ones. The endurance test can no longer pause an edge for seconds without a restart, which would hide a leak. It hangs the edge that it restarts anyway, and pauses the others for 300 ms.

The viewer still differs in two ways. It retries at once, where Shaka Player waits about a second. And steering does not end its waiting request, as it does in hls.js and video.js.
