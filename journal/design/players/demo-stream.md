# The demo stream and the watch page

> Repeat an embedded clip with advancing timestamps. Moving video without ffmpeg, in 411 kB.

## Problem

`segrelay up` must show moving video on a machine that has only Go.

## Clip

| Option | Verdict |
|---|---|
| Run ffmpeg | Not installed on a fresh machine. |
| Encode H.264 in Go, with uncompressed macroblocks | About 17 Mbps for 320x180, and we would own a codec. Not built. |
| Repeat a clip with a discontinuity at each loop | The demo would exercise the least reliable path of every player, every few seconds. Not built. |
| Repeat a clip and advance its timestamps | Chosen: 411 kB for three renditions with audio. |

The loop must be a whole number of video and audio frames. At 48 kHz an AAC frame is 1,024 samples, so
the shortest such loop in whole seconds is 8 s (375 frames). The generator encodes three periods and keeps
the middle one, which has no encoder priming or padding. With fMP4 only two `tfdt` fields per segment
change; MPEG-TS would need every PES header, PCR and continuity counter rewritten.

The first version parsed and rewrote fragments with mediacommon 2.9.3. A test found that every key frame
came out marked as a non-sync sample: the library ignores `first_sample_flags`, which ffmpeg uses. A
15-line box walker now patches the fields in place, and the library remains as the test's independent
check of the decode times. Seven players played two loops without a freeze.

To give the demo parts, the clip is now stored in fragments of 80 ms and streamed to the publisher's packager,
which replaced the demo's own playlist writer.

## Page

The page joins with `fetch` and hands the playlist to hls.js, because hls.js ignores `Retry-After`, and
because a lost session can then keep retrying while a new join is attempted: a full edge refuses joins but
serves sessions.

With catch-up playback and the default target of 3 segments the page showed a 3.1 s delay, with about 2 s
of buffer when a segment arrived. That is no more than the timeout that detects a hung edge, so the target
is 3.5 segments.
