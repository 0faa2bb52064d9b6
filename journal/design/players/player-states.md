# What the player may call live

> Video is live once the playlist has grown. No clock is needed, and old video is not shown as live.

## Problem

The watch page said "live" whenever the video element had data. It looped the end of a finished stream, and showed a stopped encoder as buffering.

## Options

| Evidence that video is live | Verdict |
|---|---|
| `EXT-X-PROGRAM-DATE-TIME` is near the device's clock | Needs two correct clocks. Not built. |
| A response header with the age of the newest segment | Edges share one prepared response, and a CDN would cache it. Not built. |
| The playlist has grown since the join | Chosen. Video plays at once, and is called live at most one segment later. |

The same observation assigns a fault. An edge that answers without new media means the broadcast. New media with an empty buffer means the
viewer's line. If no edge answers, the browser's `navigator.onLine` separates the line from the edges.

At first a `HEAD` request to the page's own server did that. It blamed the viewer whenever the page's server failed together with the edges, which
it does under `segrelay up` and in the loss of a site, and it sent the whole audience to that server during an outage. A failed request cannot show which end failed.
The request is gone. A viewer whose router has lost its uplink is now told that the servers do not respond, which is true, and no longer that the connection works.

## What failed

hls.js abandons a part's blocking reload after 0.8 s, so every pause of the encoder looked like a hung edge. The player's loader now
restores the full timeout. Its first version also passed on the retry policy, so the loader retried by itself and never reported an error.
Steering hid that in Chromium. The Firefox test, which has no steering, froze for 1.3 s, and for 0.1 s after the fix.
