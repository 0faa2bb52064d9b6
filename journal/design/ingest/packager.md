# Cutting frames into parts

> Measure the first segment; the first keyframe after 0.74 s ends each one. Variants are cut together; one segment of delay per connection.

**Problem.** Playlists must state the target duration, the part target and the bandwidth before the first part, and variants must be cut
together. RTMP and MPEG-TS declare none of this reliably.

| Decision | Rejected | Reason |
|---|---|---|
| Measure the first segment, then publish it at once | Trusting metadata | The keyframe interval is declared nowhere. The cost is one segment at each connection, and no later delay. |
| Multiplex a single audio track | An audio rendition | It would double each viewer's requests. |
| Name renditions by position | `720p` | An encoder or a standby with another resolution would leave its viewers on a dead playlist. |
| The first variant to reach a keyframe 0.74 s after the last boundary sets the next | A fixed grid of 1 s | A keyframe interval of 0.96 s would give a segment of 1.92 s every 24 s. |
| With RTMP, close a part at the next frame | Predicting the last frame's duration | The part's audio arrives only just before that frame. With MPEG-TS and MP4 the duration is known, and the part closes at once. |

## What tests corrected

- **Long segments.** At first a segment always waited for a keyframe. Unaligned variants then gave one of 2 s under a target duration of 1, which was
  listed as 1.499 s. A lost keyframe would also have cost one variant an MSN. A segment now ends 0.499 s after the target duration at the latest.
- **Part target.** A margin of 1 ms over whole frames failed 3 of 100 seeds: RTMP's rounding closed parts one frame early, under the required 85%. It is 2 ms.
- **A variant that never started.** It waited for a keyframe exactly on a boundary. None of the first 100 seeds showed this; a run of 3,000 did.
- **Predicted segment ends.** To mark the last part without waiting for the next fragment, the packager expects a keyframe after two equal segments.
  x265's open GOPs vary the keyframe's DTS, which produced a segment without one. Leading pictures now turn the prediction off.
- **Shared clocks.** A tolerance of 1.5 s mistook ffmpeg's MPEG-TS offset of 1.4 s for a common clock with an RTMP connection. It is 1 s.
- **Audio against video.** Comparing each frame's time with the source found 67 ms from ffmpeg's reading of negative composition offsets, now shifted
  into the DTS, and 23 ms from GStreamer's two audio frames at time 0. Another 23 ms is lost inside ffmpeg 5.1 with `-movflags cmaf`, which writes no
  edit list, so the recipe uses `delay_moov`.
- **Separate audio.** Cut at the video's boundaries, each audio segment ended with a part of about 40 ms, and default hls.js froze for 2.8 s in the one run.
  With five equal parts to a segment it did not freeze in three runs of 15 s. That is too few to prove the cause.
- **The sequencer** gave a variant that stopped early in a segment a gap for that same segment, so that it was one MSN off after reconnecting.
