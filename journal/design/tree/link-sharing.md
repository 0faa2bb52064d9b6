# Streams that share a slow link

> Frames and unsent bytes of about 10 ms each, instead of priorities. Beside a stream that exceeds a link of 10 Mbit/s, a small one plays with a p99 of 0.2 s, where it was refused.

## Problem

All streams between two nodes share one connection. With the reference stream (11.4 Mbit/s) on a link of 10 Mbit/s, a stream with 1% of its bitrates was
refused or stalled ([K25](../../bugs/tree/k25-oversized-stream-fails-health.md)). Go's HTTP/2 server already sends one frame of each response in turn.
But a frame had 256 KiB, and the kernel accepted up to 4 MB of them at once. The turns were taken at the entrance of a queue of three seconds, in which
the watch's announcements waited too.

## Options

| Option | Judgement |
|---|---|
| A configured priority for each stream | Not built. It needs a short queue as well, and with one, equal turns already serve whoever needs less than an equal share |
| A connection for each priority | Built as part of [the TCP design for long links](long-links.md). It multiplies handshakes and congestion windows, and two streams of one priority still share a queue |
| Small frames on every link | Rejected by [an earlier measurement](hop-cost.md): each frame costs a wake-up |
| **Frames and `TCP_NOTSENT_LOWAT` that follow the link's rate** | Chosen. The rate is the kernel's pacing rate or that of UDP. From 210 Mbit/s on, nothing is limited |

## Result

`go run ./bench/longlinks --small-stream --nodes-per-tier 1 --long-tiers regional --loss 0 --duration 20s`, one run each on one core. Delays are p50 / p99 in ms.

| Link | Small stream, before | After | Main stream, before | After |
|---|---|---|---|---|
| 20 Mbit/s, 4 ms | 311 / 534 | 84 / 187 | 379 / 704 | 426 / 701 |
| 10 Mbit/s, 4 ms | Every join refused | 130 / 202 | Refused | Refused |
| 10 Mbit/s, 80 ms | 2,884 / 5,992, 10 stalls | 301 / 639 | Refused | Refused |

The frame size and the limit on unsent bytes were not measured separately. What remains is the link's own buffer of 100 ms.

## Not solved

- Turns are per rendition, so a stream with more renditions gets more of a full link, and no stream can be preferred.
- A TCP proxy acknowledges what it has not delivered, so its buffers are a queue that the sender cannot see. K25 stays open for that case.
  It needs a limit on the bytes that the child has not yet read, and Go's HTTP/2 client has only a constant window.
- Uploads keep their frames of 64 KiB. Only their unsent bytes are limited.
