# Continuing an encoder's playlist after a publisher restart

> Each record names its segment in the encoder's playlist. Retried uploads are published once, a pull skips nothing, and a restart adds one discontinuity.

## Problem

A record did not say which of the encoder's segments it held. A restarted publisher therefore published retried uploads again, the puller skipped
everything that the origin had listed meanwhile, and every rendition got its discontinuity at its first new segment. That was 3 s early for batched
subtitles, and one too many for ffmpeg's [outage segment](../ingest/outage-segment.md).

## Options

| Evidence of a repetition | Verdict |
|---|---|
| The upload began when the head did (old) | It covered only a whole upload without its first part. A retry arrives at any time. |
| A position in the encoder snapshot | Written every 2 s, so it trails the published media. |
| The playlist lists the head's number | A restarted ffmpeg lists the same numbers. |
| Each record holds the encoder's number and a checksum of its first part | Chosen. It is as durable as the media, and the grant's heads bring it back after an old disk. |

An older segment than the head is compared with the spool, but only if the encoder process predates the restart. A deterministic encoder repeats its
bytes after its own restart, and would otherwise be ignored until it had passed the head.

Media that directly follows the head and precedes the interruption of the picture keeps the head's discontinuity sequence. Its record names the
head's epoch, so a node on the other side of a fork still refuses it. The rule has about 100 lines and replaces 15.

| Case | Before | After |
|---|---|---|
| Up to three retried segments, whole or as parts | No rule | Published once in 5,000 generated cases |
| `--pull` from MediaMTX, 3 s outage | The outage's segments skipped without a report | Only the rest of the open segment is lost, with a report |
| ffmpeg across an outage | Two discontinuities | One |

Not solved: after a lost subtitle batch, the discontinuity is at that hole. Gaps in its place aligned it, but an existing test forbids them. A variant that trails by
two segments or more also keeps its earlier discontinuity.

## Timestamps of packaged streams

Each run began at 30 s. With separate audio, after a 6 s outage of an SRT encoder, ffmpeg as a player stayed frozen for another 19 s, and GStreamer's `playbin3`
until the run ended 22 s later. With timestamps from Unix time, ffmpeg resumed at once, and `playbin3` after a second freeze as long as the outage (one run each).
Continuing the previous run's timestamps exactly might remove that freeze, but a standby packages before it knows them.
