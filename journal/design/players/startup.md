# Time to first frame in default browser players

> A script's playlists offer nothing that it would load before its first frame. Default players start in 0.45 to 0.61 s instead of 0.60 to 1.47 s.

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

## First result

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
| Padding in the first two responses, to open TCP's window | By calculation, 42 kB would save two round trips here, and cost 340 ms on a line of 1 Mbit/s. [Built later](#padding), limited to the unused window |
| The first steering manifest as a `data:` URI | By reading, it saves Shaka 55 ms. hls.js would load it with `XMLHttpRequest`, which a page's content security policy may forbid, and would lose steering |
| `CLOSED-CAPTIONS=NONE` for a stream without captions | It changes the encoder's attributes, and hls.js would hide captions that begin later |
| `EXT-X-START` for the age of the last part | It has to stay in later playlists, and the players do not agree on its origin. A positive offset was [built later](#one-rendition-of-parts) |
| A lower variant first, from which hls.js takes its initial estimate | Variants keep the encoder's order |
| The first MSN in the session instead of the URI | The backup edge would list older segments, and the playlist would move back |
| No wait with one rendition of parts | Built. The hold-back fell to 0.4 to 0.6 s, video.js started between two keyframes and needed 1.43 s, and Shaka gained nothing (0.62 s) |
| A whole first segment with one rendition of parts | By reading: hls.js returns to parts only when the open segment is complete, and 0.6 s of buffer does not last that long |

## Wrong guesses

- We expected the search for captions to be most of Shaka's time. With MPEG-TS it is 0.05 s, because its download also opens TCP's window.
- The first version of the whole first segment made Shaka slower (0.67 s) and left it 1.54 s behind. The segment and one prefetched part exceed the 128 kB after which it switches.
  The same race had caused its occasional latency above 1.5 s [before](part-hold-back.md).

## The floor

TCP, TLS, two playlists and one segment are five round trips, or 200 ms. The segment adds 27 ms at 0.8 Mbit/s and 100 ms at 3 Mbit/s. With the players' own 130 to 250 ms, and Shaka's steering request, the floor is 0.40 s for Shaka
at 0.8 Mbit/s, 0.45 s for hls.js and 0.55 s for video.js at 3 Mbit/s. Slow start added three round trips to it.

## Padding

The connection is idle while each playlist travels and the next request returns. The edge now follows the first two playlists with HTTP/2 frames of an unassigned type, up to the unused congestion window. On a slow line the first
padding is still in flight, so the second is small. The medians are of six joins in three alternating runs of the pushed stream, where "without" has `maxPaddedOffset = 0`.

| | Media playlist, ms | Segment of 0.8 Mbit/s, ms | Of 3 Mbit/s, ms | First frame of hls.js, Shaka and video.js, s |
|---|---|---|---|---|
| Without | 59 | 175 | 272 | 0.66, 0.56, 0.62 |
| In one write with the playlist (b564e85; another run) | 64 | 128 | 229 | 0.56, 0.46, 0.54 |
| **After the playlist** | 58 | 130 | 233 | 0.60, 0.55, 0.54 |

It saves one round trip, where we had expected two. By calculation, the first padding costs a line of 1 Mbit/s 0.1 s; we did not measure that in a player. Only Chromium and Go's client were tested with it.

## One rendition of parts

These rows are cumulative, with two to seven joins each, so they show no difference below 0.1 s.

| Change | hls.js | Shaka | video.js |
|---|---|---|---|
| None | 1.07-1.12 | 0.91-0.93 | 1.30-2.09 |
| Padding, no wait, a whole first segment, and no `EXT-X-INDEPENDENT-SEGMENTS` (eaa105a) | 0.70 | 0.60 | 0.90 |
| `EXT-X-START` at Shaka's position, which counts the hint (295ad54) | 0.67 | | 0.55 |
| The whole hold-back for the other two | 0.70 and 0.55 | 0.58 and 0.46 | 0.63 and 0.53 |

- The whole first segment had been rejected because hls.js would not return to parts. It does if an older segment lists parts.
- A playlist whose newest segment had no parts started hls.js 3.4 s behind. The first request therefore still waits in that fifth of the joins.
- video.js counts the open segment as complete, so it often started in a part without a keyframe. Without `EXT-X-INDEPENDENT-SEGMENTS` it steps back by one part. After a failover, however,
  it then requested one part forever, so the tag is back (e316891).
- hls.js still needs 0.7 s in the two fifths of the joins that start in the open segment, because it loads every listed part before it seeks.

## The short playlist broke Shaka Player

Shaka tells the browser its seek range only if that exceeds 1 s. With fMP4 its first seek, to about 0.03 s, comes before any media, and the browser ignored it. If playback began before the next attempt, the player took 0.03 s for its position
from then on. In five of six runs it then skipped 0.2 s, jumped back by up to 6 s, or stopped loading at 12 s. The benchmark of the start watches only 2 s, and so missed this.

| Option | Result |
|---|---|
| `EXT-X-START` at 0.0001 s | No effect: Shaka moves it into its seek range |
| Five segments | By reading, it loads two that it never shows |
| **A first `HOLD-BACK` of 0.5 s more than the playlist** | It starts at exactly 0, without a seek |

## Result

Seven joins each, on five cores of a busy Intel Xeon. video.js with one rendition of whole segments misses both targets by 0.01 s, which is within the noise.

| Stream | hls.js | Shaka | video.js |
|---|---|---|---|
| Pushed MPEG-TS, four renditions (nginx) | 0.55 (0.56) | 0.45 (0.52, and then frozen for 0.8) | 0.51 (0.53) |
| Whole segments, four renditions | 0.51 | 0.45 | 0.51 |
| Whole segments, one rendition of 3 Mbit/s (MediaMTX) | 0.51 (0.61) | 0.55 (2.15) | 0.61 (0.60) |
| Parts, four renditions | 0.55 | 0.49 | 0.52 |
| Parts, one rendition of 3 Mbit/s (MediaMTX) | 0.55 (0.70) | 0.46 (1.10) | 0.53 (1.43) |

On five cores of their own, without a change, that cell was 0.52 s (MediaMTX 0.56) at d6e277a and 0.55 s (0.59) at c476367, so the miss came from the busy machine. [The manual](../../../docs/players.md#startup) has the later run.
In it, video.js with one rendition of parts froze for up to 0.67 s after its first frame, with a median of 0 (MediaMTX: up to 1.90 s). That was not traced.
