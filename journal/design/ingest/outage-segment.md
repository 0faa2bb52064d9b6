# ffmpeg's segment across a publisher outage

> Keep the intact start of ffmpeg's segment across an outage. Longest freeze 1.1 s instead of 2.4 s; ffmpeg 9 misses the limit with 1.9 s.

## Problem

The publisher dropped the first segment after its outage if it was twice as long as usual. Audio and video crossed that limit at different
outages, so they resumed up to 5 s apart, and players [froze for up to 3.3 s](media-timeline.md#still-dropped). A damaged segment of 1.5 s was published.

## What the segment holds

Recorded with a server that closed its port. ffmpeg 5.1.9 and 9.0.2 behaved alike, in fMP4 and MPEG-TS. The outage lasted 2.3 s, and keyframes were 2 s apart.

| Rendition | `EXTINF` | Content |
|---|---|---|
| Video | 4.0 s | The 20 frames of the first attempt, then 19 without their keyframe |
| Audio | 2.6 s | The 1.0 s of the first attempt. The next segment has one frame. In fMP4, a later frame is stretched over the hole. |

So all of the audio and the start of the video are intact. The rest is lost inside ffmpeg, unless systemd holds the port open.

## Options

Longest freeze of hls.js, Shaka and video.js, in seconds, on eight cores of an AMD EPYC
(`SEGRELAY_LONG=1 go test -run AfterAPublisherOutage ./test/players`). An outage of 1.3 s interrupts only the audio.

| Option | Runs | 1.3 s | 2 s | 3 s |
|---|---|---|---|---|
| Drop the segment | 4 | 0 to 0.1 | 0 to 0.4 | 1.0 to 2.4 |
| The same with ffmpeg 9 | 1 | 0.1 to 0.3 | 0.1 to 1.3 | 0.3 to 2.0 |
| The intact start, under the listed duration | 1 | 0 | 1.6 to 8.8 | 0.5 to 1.7 |
| The intact start, then a gap | 1 | 0 to 8.7 | 8.6 to 9.6 | 0.6 to 9.4 |
| The intact start, then absent media, which is a gap if only audio lacks it | 1 | 0 to 9.2 | 0 to 0.2 | 0 to 1.1 |
| Chosen: a discontinuity if all were interrupted; otherwise audio keeps its listed duration | 2 | 0 to 0.1 | 0 to 0.3 | 0 to 1.1 |
| The same with ffmpeg 9, which exceeded the test's 1.5 s | 1 | 0 to 0.1 | 0 to 0.3 | 0.6 to 1.9 |

The first guess was the unchanged duration, because it needs no second discontinuity. A truthful gap was the worst of all.

## Costs

- A restart added two discontinuities, [until a new epoch could continue the old one](../storage/publisher-restart.md). After the last, audio resumes up to one keyframe interval before video.
- The adapter reads this one segment: the `sidx` boxes of fMP4, or the video timestamps of MPEG-TS. It publishes an unmodified prefix.
  A long segment without that evidence of damage is now kept, and an encrypted one is dropped as before.
- 185 lines replace about 20.
