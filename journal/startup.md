# Time to first frame in default browser players

## Problem

The target is a median of 600 ms on a line of 40 ms and 30 Mbit/s, and no more than the same player needs on one nginx or MediaMTX. Only the servers may change.
`bench players --scenarios startup` measured c15e4e7 on four cores of a shared machine, with seven joins each. The cells are medians in seconds.

| Stream | Server | hls.js | Shaka | video.js |
|---|---|---|---|---|
| Pushed MPEG-TS, four renditions | segrelay | 0.72 | 1.47 | 0.73 |
| | nginx | 0.63 | 0.54, then frozen for 0.73 | 0.56 |
| Whole segments, four renditions | segrelay | 0.73 | 1.08 | 0.60 |
| Whole segments, one rendition | segrelay | 0.69 | 0.94 | 0.76 |
| | MediaMTX | 0.64 | 2.21 | 0.64 |
| Parts, four renditions | segrelay | 1.15 | 0.79 | 0.73, then frozen for 0.31 |
| Parts, one rendition | segrelay | 0.99 | 0.72 | 0.87 |
| | MediaMTX | 0.69 | 1.16 | 1.04, then frozen for 0.20 |

Shaka's first frame on nginx is a still from before its start position, which happens to be at time 0 of a short playlist. That is why the benchmark also reports the freezes that follow.

## Where the time goes

| Step | Time | Avoidable |
|---|---|---|
| TCP, TLS and the multivariant playlist | 150 ms; video.js first needs 110 ms to create its player | No |
| The redirect of `/join` | 50 ms to the same edge, 140 to 200 ms to another | Yes, by routing |
| The first steering request, which only Shaka awaits | 55 ms | See below |
| The media playlist | 50 ms | No |
| The wait of a first playlist with parts for a new part | 0 to 430 ms | Yes |
| Shaka's search for captions in a pushed stream | One segment of MPEG-TS, or three of fMP4 | Yes |
| Shaka starts 2 s before its position (`inaccurateManifestTolerance`). After 128 kB it switches up, and loads the last segment again | 500 to 800 ms | Yes |
| hls.js loads the initialization section and all five parts of its first segment in turn, and only then seeks | 550 ms, against 275 ms for the whole segment | Yes |
| One segment in TCP's slow start | 180 ms at 0.8 Mbit/s, 275 ms at 3 Mbit/s | No |
| hls.js's worker, and decoding | 90 ms | No |

## What each change gains

Each row removes one change from the final build, by a temporary switch. The joins go to `/live`, so the redirect is not included. Three cores, five or seven joins each.

| Pushed MPEG-TS | Shaka |
|---|---|
| Both changes | 0.55 (0.51 to 0.72) |
| Without the caption group | 0.60 (0.59 to 0.74) |
| Without the playlist that begins at the start position | 1.33 (1.32 to 1.36) |
| Without either | 1.39 (1.14 to 1.43) |

| Parts, four renditions | Shaka | Its latency | hls.js | Its latency |
|---|---|---|---|---|
| All three changes | 0.50 (0.49 to 0.55) | 1.37 (1.36 to 1.41) | 0.59 (0.57 to 0.69) | 1.74 |
| Waiting for a part, instead of subtracting its age | 0.66 (0.61 to 0.79) | 1.38 | 0.81 (0.70 to 0.96) | 1.78 |
| Without the suggested bitrate | 0.76 (0.44 to 0.86) | 1.57 (1.32 to 1.69) | 0.65 | 1.80 |
| Without any: all parts listed, and the earlier wait | 0.63 (0.54 to 0.97) | 1.38 (1.33 to 1.63) | 1.01 (0.83 to 1.25) | 2.17 |

The suggested bitrate does not concern hls.js, so its 0.06 s there show the noise between two clusters.

## Result

The same command as in the first table, with `/join` answering by itself. The single server of the same run is in parentheses.

| Stream | hls.js | Shaka | video.js |
|---|---|---|---|
| Pushed MPEG-TS, four renditions | 0.63 (0.62) | 0.54 (0.59) | 0.60 (0.56) |
| Whole segments, four renditions | 0.60 | 0.49 | 0.56 |
| Whole segments, one rendition | 0.60 (0.64) | 0.58 (2.22) | 0.66 (0.62) |
| Parts, four renditions | 0.58 | 0.47 | 0.53 |
| Parts, one rendition | 0.86 (0.68) | 0.88 (1.07) | 0.69 (1.41) |

For hls.js and video.js with whole segments the removed redirect is the only change, so it gains 0.04 to 0.13 s by itself.

## What the changes cost

- A script cannot rewind to before its join, and one that is configured for a longer distance from the live edge starts at three segments. A window of more than 30 segments turns
  the change off. Shaka cannot be told from the other scripts at its join, or only it would get the shorter playlist. The segrelay player removes the query, because it chooses its own distance.
- With parts, Shaka keeps its first rendition for its switching interval of 8 s. Before, it went one step up at once. On a fast line it now reaches the highest of four renditions after 17 s instead of 9 s.
- A pushed stream without captions offers an empty caption track in Shaka, as a packaged one already did.

## Rejected

| Option | Why |
|---|---|
| `Link: rel=preload` on the media playlist, for the initialization section and the parts | Chromium 156 ignored it on the response to a `fetch` |
| Padding in the first two responses, to open TCP's window | By calculation, 42 kB would save two round trips here, and cost 340 ms on a line of 1 Mbit/s |
| The first steering manifest as a `data:` URI | By reading, it saves Shaka 55 ms. hls.js would load it with `XMLHttpRequest`, which a page's content security policy may forbid, and would lose steering |
| `CLOSED-CAPTIONS=NONE` for a stream without captions | It changes the encoder's attributes, and hls.js would hide captions that begin later |
| `EXT-X-START` for the age of the last part | It has to stay in later playlists, and the players do not agree on its origin. Not built |
| A lower variant first, from which hls.js takes its initial estimate | Variants keep the encoder's order |
| The first MSN in the session instead of the URI | The backup edge would list older segments, and the playlist would move back |
| No wait with one rendition of parts | Built. The hold-back fell to 0.4 to 0.6 s, video.js started between two keyframes and needed 1.43 s, and Shaka gained nothing (0.62 s) |
| A whole first segment with one rendition of parts | By reading: hls.js returns to parts only when the open segment is complete, and 0.6 s of buffer does not last that long |

## Wrong guesses

- We expected the search for captions to be most of Shaka's time. With MPEG-TS it is 0.05 s, because its download also opens TCP's window.
- The first version of the whole first segment made Shaka slower (0.67 s) and left it 1.54 s behind. The segment and one prefetched part exceed the 128 kB after which it switches.
  The same race had caused its occasional latency above 1.5 s [before](part-hold-back.md).

## What is missed

- With one rendition of parts, no player reaches 0.6 s, because the first playlist still waits. hls.js also loads up to five parts in turn. It is quicker on MediaMTX, probably because the separate audio there is buffered first and triggers the seek.
- With whole segments, hls.js on the pushed stream and video.js at 3 Mbit/s need 0.63 and 0.66 s, and so do the single servers within 0.04 s. They make the same requests there, and what is left is the round trips and TCP's slow start.
