# Surviving an encoder outage: the answer to a blocking reload that times out

> A reload that times out gets the present playlist. **Superseded** by encoder-outage, except for Chrome and Firefox.

[encoder-outage.md](encoder-outage.md) later limited this decision to Chrome and Firefox.

## Problem

While the encoder is down, a blocking playlist reload cannot be satisfied. The HLS specification
recommends 503 after 3 target durations. To a player, that and the long silence before it look like a
failed edge, although every edge is in the same state.

## Comparison

A comparison in `test/players` at fcbe817 kills the encoder for
30 s under seven players in Chromium 156, with 1 s segments and two edges. The cells count each player's
playlist requests to its backup edge, in two runs on busy, shared cores.

| Player | 200 after 1.5 s | 200 after 3 s | 503 after 1.5 s | 503 after 3 s |
|---|---|---|---|---|
| hls.js, default | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| Shaka, default | 0, 0 | 0, 0 | 29, 27 | 21, 22 |
| video.js, default | 0, 0 | 0, 0 | 15, 15 | 14, 18 |
| hls.js, documented | 0, 0 | 3, 2 | 5, 2 | 3, 2 |
| Shaka, documented | 0, 0 | 7, 18 | 46, 20 | 8, 18 |
| video.js, documented | 0, 0 | 14, 16 | 15, 12 | 14, 14 |
| Watch page | 0, 0 | 3, 1 | 2, 2 | 2, 3 |

We expected 503 to be fatal, and were wrong: **every player resumed with every answer**, after a freeze of
at most 30.2 s. hls.js stops sending `_HLS_msn` once its playlist is stale, and the other two keep
retrying a live playlist. What differs is where the audience goes. With 503, or with a hold longer than
the 2 s timeout that detects a hung edge, players move back and forth between edges. At scale that would
put the whole audience into the edges' failover reserves at the moment the picture returns.

## Decision

Answer 200 with the unchanged playlist after 1.5 target durations. The specification requires a new
segment within that time, so a healthy stream does not reach the timeout. `viewer.reload_timeout: 3` with
`viewer.fail_reload_on_timeout: true` gives the specification's answer.

We first counted the timeout from the request alone. A reload for the last MSN plus 2, which the specification
allows, then got 200 without that segment on a healthy stream. Each new window now restarts the timeout. An
outage produces no new window, so the comparison above still applies.

## Players that do not block

Chromium's native player, ffmpeg and GStreamer poll, so the answer does not concern them. Three defects
appeared around the discontinuity instead. The tests omit these combinations, and the manual lists them.

- **Chromium** failed with "Parsed buffers not in DTS sequence" in 11 of 15 runs in which ffmpeg received
  SIGTERM and stayed down, and in 0 of 5 with SIGKILL. We first blamed ffmpeg's short final segment, but
  such segments play as a file. `SegmentStream::SetNewPlaylist` aligns reloads by program date-time, and
  our inference is that it matches the short segment again. That predicts that fMP4, where a repeated
  append is legal, replays the last fraction of a second throughout the outage, and it does. The publisher
  could withhold a short final segment along with `EXT-X-ENDLIST`. We did not build that: it would delay
  real media for every viewer to suit one player in one container.
- **GStreamer 1.22 with fMP4** ignores the discontinuity. After a restart it froze for 14 s, the time for
  which the first encoder had run. With timestamps from the clock, a restart costs about 2 s, but after a
  30 s outage it stopped again at the jump.
- **ffmpeg 5.1 with a separate audio group** froze for 15 s for the same reason, and for 2 s with
  timestamps from the clock.

Rewriting timestamps in the relay would fix the last two, but segment bytes are opaque by design.
