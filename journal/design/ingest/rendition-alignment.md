# Keeping renditions aligned without making them wait

> One sequence number for all renditions. **Superseded** by media-timeline.

[One media timeline](media-timeline.md) has replaced this model.

## Problem

One MSN must hold the same media and the same discontinuity sequence in every rendition, across restarts, holes
and takeovers. But renditions arrive up to tens of milliseconds apart, one may stop, and with `-c copy` the audio
may be cut every second while the video is cut every two.

## Options

| Option | Verdict |
|---|---|
| Seal a round when every rendition has it | Not built. The slowest rendition delays all, a stopped one costs a timeout every second, and unequal durations never form rounds. |
| Number each rendition on its own | Not built. A restart in the middle of a round shifts the renditions for good. |
| Periods | Chosen. |

Within a period, MSN is the encoder's number plus a constant, so each rendition seals the moment its pair is
complete. Renditions wait for each other only at the start of a period, when viewers are waiting anyway. A
restart, a hole in all renditions, a new epoch and a healed split all use that one mechanism. A separate table of
skipped numbers for holes was designed first, and dropped because it gave a slower rendition its discontinuity at
the wrong time.

`go test -bench Round ./internal/publisher/sealing` measures the policy's cost for one round of four renditions:
0.77 to 0.83 ms in three runs, on an AMD EPYC core of a busy machine.

## Avoiding gaps

`EXT-X-GAP` stalls several players, so the ordinary cases avoid it.

- On SIGTERM, ffmpeg often ends the audio with one more segment, of about 20 ms. Publishing it would put a gap in
  every video rendition at each restart. A short final segment that other renditions lack is dropped.
- A new writer starts at the newest number that all renditions have, and not at the oldest that any has.
- A rendition that lagged by more than 10 MSNs at a takeover first jumped to the new number. The promise check
  showed viewers skipping 13 numbers and cold nodes unable to fetch saved segments below the jump. It now gets up
  to 64 gaps. When all renditions must jump by more than 10, they still jump.

## ffmpeg's outage segment

The publisher restart test decoded 22 frames where the playlist promised 30. With a receiver that was down for
3.5 s, ffmpeg 5.1 and 9.0, in both containers, then sent one 5 s segment with 46 of its 50 frames: it extends the
open segment and loses a frame at each failed attempt, which it makes at a keyframe. That segment also raises the
target duration, and players keep three of those behind the live edge.

The first design fixed the target duration at the start of a period, which would have kept the raised value for
the rest of the match. Now the publisher drops that segment after its own restart, at the price of one more
second of outage. Elsewhere a long segment cannot be told from a long keyframe interval, so it is published and
the target duration falls again after 64 segments.

## The standby's backlog

The standby pairs segments as the active publisher does, and keeps 30 s of them. Publishing all at a takeover
would repeat what viewers have seen, and publishing only the newest would leave their buffers short by the 2 s of
silence. It publishes those that arrived after the old writer's last upload, bounded by 2.5 target durations on
its own clock, so skew between the publishers only decides between one and three segments. With a killed encoder,
an ended encoder and a killed publisher, an edge listed the first segment after 1.93 to 2.02 s.
