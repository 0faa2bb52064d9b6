# A playlist that keeps every player alive through an encoder outage

> Remove the oldest entry every 2.7 s of an outage. Six players and the ExoPlayer model resume after 60 s.

## Problem

ExoPlayer ends playback when a reload is not newer and the last change is 3.5 target durations old
([its rules](exoplayer.md)). A frozen playlist therefore dropped every Android viewer in a 4 s pause. AVPlayer is
reported to fail on a blocking reload that returns 200 without its segment, and on a target duration that changes.
We could run neither: "ExoPlayer" below is a model of its rules, and for AVPlayer we follow the specification.

Method: ffmpeg, four MPEG-TS renditions in 1 s segments, two edges, a full window, and all players at once with default
settings (hls.js 1.7.4, Shaka 5.3.8, video.js 8.24.1, Chromium 156, ffmpeg 5.1, GStreamer 1.22). Each row is one run
of a throwaway build with a switch, on shared cores.

## What the playlist does in the outage

The encoder is killed for 30 s. A number is the freeze in seconds of a player that resumed.

| Playlist | hls.js | Shaka | video.js | Chromium | ffmpeg | GStreamer | ExoPlayer |
|---|---|---|---|---|---|---|---|
| Frozen (old) | 27.0 | 27.3 | 27.9 | 28.0 | 31.0 | 30.5 | **Ends** |
| One `EXT-X-GAP` entry a second | Resumes on the backup's lowest rendition | Resumes; loads a segment twice | **Never resumes** | 29.3 | 32.0 | **Never resumes** | Not modelled |
| Oldest entry removed every 2.7 s (chosen) | 28.3 | 27.5 | 27.1 | 28.1 | 31.0 | 31.3 | 30.5 |
| The same, 60 s outage | 57.0 | 57.7 | 57.9 | 58.1 | 61.2 | 60.9 | 60.4 |

Rejected by reading:

- Gap entries or a slate take sequence numbers, so only the writer could add them, and it may be what has failed.
  Repeating the last segment is a replay.
- A changing comment does nothing. ExoPlayer compares the first MSN, the entry count and the count of trailing parts.
- Trailing `EXT-X-PART` gaps would count as newer without limit, but the segment that follows would contradict them.
- One removal every 1.5 s uses up 30 entries in 40 s. The interval should be as long as ExoPlayer permits. It reloads
  after a 503 at 3 s, so 2.7 s plus two 125 ms ticks always shows it a newer playlist.

A playlist must keep three target durations, so 30 entries cover 27 × 2.7 + 3.5 = 76 s. The stock is finite: a stream
needs 14 entries for a 30 s outage, and after an outage it regains one a second.

## Every edge must list the same first entry

ExoPlayer takes a playlist with a lower first MSN for an old one, even if it has new segments. After a redirect to an edge
that had removed nothing, it would end, also up to 27 s after the encoder's return. A timer per edge fails that way on an
edge that was cold. Deriving the count from the record's `ingested_at` needs synchronized clocks. Instead every tier
counts on its own monotonic clock and announces the result in its catalog, and a node adopts a higher count from a parent
together with its phase. Only edges shorten their playlists, so an origin still shows its whole window.

## The blocking reload that times out

With removal every player resumed under every answer. The cells give playlist requests to the backup edge, and where the
player was 16 s after the encoder's return. All had been on the home edge's 180p.

| Answer | hls.js | Shaka | video.js |
|---|---|---|---|
| 200 after 1.5 s (old) | 0, home 180p | 0, home 180p | 0, home 180p |
| 503 after 3 s (the specification) | 0, home 180p | 26, **backup 144p** | 20, **backup 108p** |
| The same, and `CAN-BLOCK-RELOAD` withdrawn after 2 s | 0, home 180p | 41, **backup** 180p | 13, home **72p** |
| 302 to the plain URL after 1.5 s | 0, home 180p | 0, home 180p | 0, home 144p |

We had hoped that a changing playlist would make the deviation unnecessary. It does not for Shaka and video.js, which would
move an audience into the failover reserve. The redirect is the same 200 after another round trip. So the specification's
answer is now the default, and only Chrome and Firefox, where AVPlayer cannot be the client, keep the 200. Shaka and
video.js in Safari get the second row.

## A segment longer than the target duration

The specification forbids both a change of the target duration and an `EXTINF` that rounds above it. Declaring 2 s from
the start would double every viewer's hold-back. With one 1.6 s segment, all players played on under all three options.
With one 5 s segment, the freezes were:

| Playlist | hls.js | Shaka | video.js | Chromium | ffmpeg | GStreamer |
|---|---|---|---|---|---|---|
| Target duration raised (old) | 0.9 | 1.5 | 1.0 | **Fatal** | 4.9 | 3.3 |
| Constant, true `EXTINF` | 1.1 | 1.8 | 1.3 | **Fatal** | 4.9 | 2.6 |
| Constant, `EXTINF` capped at 1.499 | 1.3 | 1.5 | 1.4 | 2.0 | 4.9 | **26.7** |

Chromium reloads once per target duration, keeps only the newest three new segments, and cannot parse MPEG-TS after such a
skip. With the true `EXTINF` it ignored every reload until the entry had left. The cap is the only valid playlist, so it
is the default, and GStreamer gets true durations. Dates and records stay true.

## Chromium replayed a short last segment

After ffmpeg gets SIGTERM, Chromium's player played 18.1 s of repeats in the last 23 s of the outage (fMP4). It looks for the
entry whose date is nearest to the end of its buffer, and accepts any within 1 s, which includes a newest segment that is
shorter than that. Without dates it aligns by MSN: 0.0 s of repeats in fMP4 and in MPEG-TS, where it used to fail. It now
gets a playlist without dates.

## Wrong turns

- The first gap experiment listed the last segment's URL in each gap, and ffmpeg "survived" by playing it 30 times.
- We first detected replays by a position that moves backwards. Chromium and mpv reset their position without repeating
  anything. The test now checks that nothing plays late in the outage and that no segment is loaded twice in a row.
  Default video.js did seek back 1.9 s once, in the fMP4 run with SIGTERM; the documented settings allow it to stay.

The old model had no code. The new one is `cache/expiry.go`, about 100 lines, and one field in the catalog.
