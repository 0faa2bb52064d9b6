# Rendition switches with parts

> A ladder's hold-back covers a keyframe interval. Default Shaka Player played ten minutes and 46 switches at 1.39 s without a freeze.

## Problem

On a household line, Shaka Player and hls.js froze at rendition switches, and Shaka's latency varied from 1.1 to 1.5 s between joins.
The target is a median of 1.5 s with no freeze in ten minutes. [Part duration](part-duration.md) describes the method and the players' settings.

## Model

Both players switch after any part, and then load the new rendition from its last keyframe. If Chromium's decoder has already read
that position, it plays the old frames that it holds and waits for the next keyframe. The buffer never empties, so no stall is reported.
With 200 ms parts and 1 s keyframe intervals, the freezes therefore last 0.23, 0.43 or 0.63 s.

In the request traces, a switch was clean if the new keyframe arrived 0.18 s or more before its display, with one exception. The part before the switch,
the new playlist and the new first part take another 0.2 to 0.25 s. So:

`PART-HOLD-BACK = keyframe interval - one part + 0.45 s`, if the stream has several variants, and at least three parts.

## Options

| Option | Result |
|---|---|
| **Hold-back from the keyframe interval** | Chosen. It costs a ladder's viewers 0.65 s, except in the segrelay player |
| List the old rendition's remaining parts in the new playlist | Not built: it needs a playlist for each session, and hls.js appends the initialization section again, after which Chromium needs a keyframe |
| Hold each part until the next is listed, so that hls.js is never idle within a segment | Not built: it delays every part, lowers hls.js's bandwidth estimate, and does nothing for Shaka |
| A larger congestion window | Not the cause: `ss` showed windows of 256 to 487 packets and pacing above the line's rate, for parts of 107 packets |
| Keyframes every 0.6 s | Gives a hold-back of 0.85 s. Behind 80 ms round trips, documented hls.js had 1.14 s and no freeze, but Shaka started at 1.06 s and froze once. It exposed the rounding fault below |

## Runs

Median latency in seconds, with freezes in parentheses. The first two rows have five players on one line, and Shaka is switched at a random
moment. In the others each player has its own line, and Shaka switches after a part, as its own adaptation does.

| Hold-back | Round trip between tiers | Switches | Shaka default | hls.js tuned | hls.js documented | hls.js default | segrelay player |
|---|---|---|---|---|---|---|---|
| 0.6 | 80 ms | 8 | 1.47 (4) | 1.47 (0) | 0.92 (6) | 1.59 (0) | 0.86 (4), and no switch |
| 1.2 | 80 ms | 26 | 1.50 (3) | 1.50 (2) | 1.50 (5) | 2.06 (0) | 1.11 (0) |
| 1.2 | 40 ms | 20 | 1.34 (1) | 1.43 (1) | 1.41 (1) | 1.82 (0) | 0.96 (0) |
| **1.25** | 40 ms | 48 in ten minutes | 1.39 (0) | 1.46 (0) | 1.48 (0) | 2.14 (0) | 0.92 (0) |
| **1.25** | 40 ms | 46 in ten minutes | 1.56 (0) | 1.46 (0) | 1.48 (0) | 3.58 (1) | 0.97 (0) |
| **1.25** | 40 ms | 48 in ten minutes, at a load average of 60 | 1.44 (2) | 1.49 (2) | 1.49 (2) | 2.10 (0) | 1.02 (0) |
| 1.25 | 40 ms | 28 | 1.56 (0) | 1.47 (0) | 1.47 (0) | 1.92 (0) | 0.96 (0) |
| 1.25 | 80 ms | 28 | 1.49 (0) | 1.54 (0) | | 2.21 (0) | 1.10 (0) |

The margins are small. Shaka's latency is fixed at its start, and exceeded the target twice. Both times it began in the last part before a keyframe,
downloaded six parts, and switched before it played. In the first ten-minute run its keyframes arrived as little
as 0.19 s before their display. In the last run a second Shaka was switched at random moments, and froze once for 0.23 s.
hls.js also waits for one more part if it switches twice within the listed window, which caused its freezes in the third row.

The third ten-minute run missed the target, with freezes of 0.23 to 0.41 s. Three players froze at one switch to 6 Mbps, and two others at one switch each.

## A ladder on loopback

Can a ladder reach 1.0 s without a freeze? Two renditions, with 12 to 14 switches in a minute:

| Keyframe interval | Hold-back | Shaka default | hls.js tuned | hls.js documented | segrelay player |
|---|---|---|---|---|---|
| 1 s | 1.25 | 1.26 (0) | 1.38 (0) | 1.38 (0) | 0.71 (0) |
| 1 s | 0.85, as an experiment | 1.04 (4) | 1.25 (0) | 0.99 (2) | 0.70 (0) |
| 0.5 s | 1.25, because no part starts at the second keyframe | 1.36 (0) | 1.36 (0) | 1.36 (0) | 0.71 (0) |
| 0.4 s | 0.65 | 1.06 (1, in the warm-up) | 0.96 (0) | 0.78 (0) | 0.73 (0) |
| 0.4 s | 0.65 | 1.14 (1) | 0.89 (0) | 0.78 (0) | 0.73 (0) |
| 0.4 s | 0.65 | 1.02 (1) | 0.90 (0) | 0.75 (0) | 0.74 (0) |

hls.js can, with frequent keyframes. Shaka cannot. If a reload is in progress when it switches, `updateStream_` returns before it sets the next interval, and `onUpdate_` then
waits a fixed 1 s. It freezes once, and stays at 1.1 s. The first guess was that other tabs had slowed its start; ten joins alone began at 0.64 to 0.70 s, but starting the players in turn changed nothing.

## Other causes

| Symptom | Cause | Correction | Effect |
|---|---|---|---|
| Shaka starts late, by a varying time | Without `CLOSED-CAPTIONS` it searches three whole segments for captions, and then takes its old playlist for the present | The packager declares CC1 and each channel that it has seen. At first it wrote `NONE`, which hid captions from earlier joins | 0.3 s of downloads on the household line are gone. Ten joins each had medians of 0.68 s with CC1 and 0.67 s with `NONE`. A stream without captions offers an empty track |
| hls.js's latency depends on the moment of its join | It takes the last listed part for the present | A browser's first playlist waits for the next part | Seven joins on loopback: 0.76 to 1.04 s, against 0.84 to 1.25 s in earlier runs |
| Shaka sometimes starts above 1.5 s | A first playlist that ends with a whole segment makes it start just before a keyframe | That playlist waits for one more part. The runs above precede this | 14 joins on the household line: 1.37 to 1.53 s before, with four above 1.5, and 1.35 to 1.40 s after |
| Default hls.js freezes for 2.4 s at its start, and stays 3 s behind | Its first playlist lacked only the segment's last part, and the next arrived while its worker started. It takes a segment that lacks 0.2 s for complete | That playlist waits for the next segment, which adds 0.4 s to a fifth of the joins | 3 of 5 joins before, none of 22 after |
| Shaka falls to 0.8 Mbps on a line of 80 Mbit/s | It counts the wait for a preload hint as download time, and estimated 1.3 Mbit/s | The edge sends its own estimate in `CMSD-Dynamic`, which Shaka averages with it | 6 Mbps after 9 s. On a line of 5 Mbit/s it stays at 1.6 Mbps, with no freeze |
| hls.js stops loading for 1 to 3 s, with 1.2 s segments | The segment ended at 19.200000048 s and the buffer at 19.2 s, so it kept choosing that segment | Browsers get each `EXTINF` less 2 µs | Four players: 5 freezes in 11 switches before, none in 9 after |
| The segrelay player never switches up | hls.js stores the rendition that the player keeps within a segment as a forced choice | The assignment is ignored | 0 of 8 switches before, 48 of 48 after |
| The segrelay player freezes without a switch | One slow part triggers hls.js's emergency switch within a segment | That rule is off for parts. Two slow parts reset the bandwidth estimate | See below |

The ten-minute household test also failed on `8f57809`, on seven cores of a busy machine. Shaka's median was 1.53 s, without a freeze. Tuned hls.js had 1.47 s and one freeze of 0.21 s.
The documented hls.js settings (1.47 s), default hls.js (3.41 s) and the segrelay player (1.00 s) did not freeze. It has not run on an idle machine since the players' failover changed.

## Two runs after the change of the start

[The start](startup.md) now keeps Shaka from switching before it plays, which was the cause of its latencies above 1.5 s. Twelve joins behind 40 ms round trips began at 1.39 to 1.48 s.
The ten-minute test then ran twice, on seven reserved cores of a shared machine, with 46 switches each.

| Run | Shaka default | hls.js tuned | hls.js documented | hls.js default | segrelay player |
|---|---|---|---|---|---|
| First | 1.42 (1, of 0.43 s) | 1.46 (0) | 1.47 (0) | 1.83 (1) | 0.93 (0) |
| Second | 1.39 (0), p99 1.45 | 1.46 (0) | 1.48 (0) | 3.51 (3) | 0.97 (0) |

The first run failed. Shaka's reloads paused for 1 s at 15 of its switches, by the defect described above, and 14 of them did no harm: the next part arrives about 0.2 s before its display.
At the other, the test forced a second switch 1.05 s after Shaka's own, because it began its cycle when the last player reached the highest rendition. Shaka by itself switches at most every 8 s, and
the test's later switches are 5 s apart. The test now waits those 5 s before its first switch too, within the measured time, and also asserts Shaka's p99. An application that switches twice in a second can still freeze it.

Shaka reached 6 Mbps after 17 s, against 9 s before. It spends its first 8 s on the lowest rendition, whose parts are too small for the edge to measure a fast line.

Default hls.js froze for 2.1 s in the second run. It was still loading a segment's fourth part after a switch when the fifth was listed, and never requested it. That is its tolerance of 0.2 s again.

## The skipped last part

hls.js decides whether a segment is complete when an append ends. If the `EXTINF` has arrived by then and at most 0.2 s are missing, it is. The playlist often arrives just behind a part, on the same connection, while that part is in the worker.

| Option | Verdict |
|---|---|
| Last parts of more than 0.2 s | Not built: an encoder that pushes parts chooses their duration |
| Hold the reload for a while after each part | Not built: the time depends on the viewer's line and processor |
| **List the last part without the `EXTINF`, and add that with the next part** | Chosen. It needs no further request or delay |
| The same for every player whose request for a hint has not been held (8a49096) | In one of seven joins, Shaka's requests all arrived just after their parts. It loaded a first part twice and froze for 0.83 s. The edge now compares each reload with the last requested part |

`TestDefaultHLSJSLoadsALastPartThatIsListedDuringAnAppend` forces the race in every segment. Before, ten seconds had two freezes, of up to 2.2 s, and a latency of 3.0 s. Now it passes. The race remains
if a reload is so late that the next segment has begun. The first playlist's wait for a safe position was for the same race, and is gone.

Two ten-minute runs followed, on five cores at load averages of 20 to 40. **Both failed on Shaka's p99.**

| Build | Shaka default | Its first and last latency | hls.js default | The other three |
|---|---|---|---|---|
| 68a1907 | 1.47 (0), p99 just above 1.50 | 1.39, 1.50 | 2.00 (1, of 0.8 s) | No freeze |
| Without `EXT-X-START` for Shaka (e8662eb, reverted) | 1.49 (0), p99 1.56 | 1.41, 1.56 | 1.86 (0) | No freeze |

We guessed that the tag had delayed Shaka's start, but it started as early as before. Its latency rose later, in three or four steps of up to 66 ms, and it never catches up. We suspect the busy processor, and have not confirmed that on an idle one.
Neither run had a freeze of 2 s. hls.js's short one followed a forced switch up, its own emergency switch down, and the forced switch up again, all within one segment.

## Wrong guesses

- The first throughput estimate included the round trip. Shaka then stayed at 3 Mbps for over 30 s in two runs.
- Turning off the emergency switch alone was worse. hls.js's average needed 23 s to fall from loopback's rate to 4 Mbit/s, with 21 freezes. With the reset there was one, of 0.3 s.
  After that bad run the player stayed at 1.6 Mbps despite an estimate of 14 Mbit/s; this did not recur, and the cause is unknown.

A third ten-minute run, of d19beb9, had five cores to itself, while the default tests ran on 18 others. It passed: default Shaka Player had a median of 1.41 s and a p99 of 1.47 s,
and none of the five players froze in 46 switches. Nothing had been done for the latency since the two failed runs, so the margin is smaller than the effect of other load.
