# Independent tracks

> Each track probes, pauses, changes and fails by itself; silence and a frozen picture fill in. No track costs another a frame; browsers play through pauses.

## Problem

Ordinary encoder input froze, corrupted or silenced a stream while the status called it healthy. The figures are from `test/tracks` on `c15e4e7`, with 10 s clips of
300 pictures and 470 audio frames.

| Input | Before | Now |
|---|---|---|
| A second clip on one SRT connection, with other PIDs and timestamps | 299 of 600 pictures | 600, and one discontinuity |
| A new resolution over RTMP, with SPS and PPS in separate messages | The old sets were inserted before the new pictures | 300 right pictures |
| No video for 4 s | 293 audio frames, or 262 with B-frames | 470 |
| The video stops after 3.5 s | 177 audio frames, and no report | 470, and a standing problem |
| No audio for 4 s | A hole of 4.03 s | Silence |
| AAC Main, or the layout `5.1(side)` | The connection closed | 300 pictures, and a standing problem |
| Commentary on its own connection, beside 2 s keyframe intervals | Segments of 1.48 and 0.52 s | 2 s |

All but the second have one cause. The state belonged to the connection: it probed as a whole, and any track's error, jump or change deactivated or closed all of it.
A part could be cut only by a video frame. The second row had its own cause: the parser kept "the configuration's sets" beside "the newest sets", and dropped messages
without a picture. It now mirrors the decoder's table, by kind and ID.

## Model

Each track has its own probe and joins the renditions by itself. The connection has a clock, which is the track that is furthest ahead.

- **Pause.** A track is paused when the clock has advanced 1 s without it, in media time and in time of arrival. Media time alone would expire inside a 2 s fragment with one
  `moof` for each track, and arrival alone while TCP stalls. Its renditions then follow the clock one timeout behind, so a track that returns with its usual delay loses nothing.
- **Jump.** A track whose timestamps jump holds its samples until the others show what happened. If they jump too, a new run starts. If they continue, the track is shifted.
  Deciding at the first frame, as before, lost the audio that was multiplexed behind the first new picture.
- **Failure.** An unusable frame is dropped and counted, and its track is a standing problem. That travels in the publisher's report to the origins, and so to `segrelay status`.
- **Lease.** A segment that starts without a frame of its own track is marked as filler, and counts as a gap for the lease. Otherwise the segments that carry the audio would
  keep an encoder without a picture active for ever.

## What fills a pause

Audio gets silent frames, which the packager writes for AAC, AC-3 and E-AC-3. They have no spectral data and no state. AC-3's first checksum precedes the data that it covers, but a decoder only
checks that the CRC is zero at 5/8 of the frame. The CRC of the fields, placed in the unused bytes directly after them, satisfies both checks.

Video took three attempts. `TestPlayersContinueThroughPausedTracks` plays one RTMP stream in Chromium, with hls.js, Shaka Player and video.js on whole segments, and hls.js,
Shaka Player and the segrelay player on parts. It counts progress only while pictures are decoded. Each row is one or two runs on four cores of a busy machine.

| Video during the pause | Result |
|---|---|
| Parts with audio only | ffmpeg gets every frame, and five of six players recover. Default hls.js on parts **never shows a picture again** after a pause of 1.5 s, in three of three tabs, while its sound and position continue. It had reached the end of the buffered video before the next range existed. |
| The same, and the last picture declares a duration of 5 s | The buffered range stays whole, and all players recover from 1.5 and 4 s. No frame is lost or added. It cannot cover a long pause. |
| **The last picture declares 6 s, and then each segment repeats the last keyframe** | All players recover from 1.5, 4 and 15 s. hls.js stopped for at most 0.9 s, video.js for 1.2 s and Shaka Player for 3.5 s. |

Repeating the keyframe from the start was not built. It steps the picture back by up to a keyframe interval, and the frames up to the next keyframe can no longer be decoded. A
screen capture with still moments of 2 s would lose them each time. It is used at once only if the last picture has already been published with its short duration, which fMP4 can cause.
Decoders report errors for a repeated keyframe of an open GOP, so those streams get no repetition.

The declared 6 s overlap the pictures that follow, which ISO 14496-12 does not provide for. ffmpeg and the three browser players accept it, also across a standby's discontinuity, where
none stopped for more than 0.1 s. AVPlayer and ExoPlayer were not tested.

In the audio pause of 4 s, players of whole segments stopped for at most 0.1 s, and players of parts for up to 0.9 s, which is the timeout less their buffer. A timeout that adapts to each
track's usual delay would remove that. It was not built, because it would replace real audio that is late once with silence.

## What a track still costs itself

- A new format of multiplexed audio waits for the next video segment. A new initialization section within a segment would make browsers drop the video up to the next keyframe.
- ffmpeg 5.1 keeps the last audio before a pause in its PES buffer until the pause ends. Those 7 frames arrived 4 s late, after their silence, and were reported. `-pes_payload_size 0` avoids it.
- A picture that exactly fills its last transport packet has no visible end. Before a pause it is published late, and before a new PMT it is reported.

## Property test

`TestTrackEventsCostOtherTracksNoFrame` draws up to two video and two audio tracks from clips of H.264, H.265, AAC, AC-3 and E-AC-3. It gives them pauses, stops, new codecs, corrupt frames,
jumps, variable frame rates and new PIDs, sends them over each protocol on a virtual clock, and compares the decoded pictures and the audio frames with what was sent. 23 of its 24 default seeds
fail on `c15e4e7`. It found two faults in the new code: a malformed PES header also discarded the complete picture before it, and a repeated keyframe could precede the last reordered
picture, in 15 of 1,500 seeds. The fuzzer found a third within a second: a parameter set of one byte made the library's bit reader panic.

## Timestamps across a jump

Through four tiers, ffmpeg sometimes played 294 of 300 pictures across a new PMT. A run's timestamps started at the Unix time in whole seconds, so a run that followed without an outage could start up to
1 s before the previous one's end. ffmpeg ignores the discontinuity and discards such frames. The same figure had appeared earlier on virtual time, and was wrongly taken for an error of the test.
A run now starts after its predecessor's last sample.
