# Latency after a freeze

> Browsers get a short playlist of parts, and a disconnect releases the lease. Default Shaka Player keeps its latency through a crash of the encoder, but not through a freeze of under 3 s.

## Problem

A viewer of parts should be back at its latency within 15 s of a fault. After an edge's hang, default Shaka Player stayed over 10 s behind.

## What makes a player catch up

| Player | Accelerates | Seeks |
|---|---|---|
| Shaka default | Never; only DASH can request it | When its position is no longer listed and is 3 s behind its target. It goes to 5 s after the playlist's start, or to its target if that is earlier |
| hls.js default | Never | When its position is no longer listed and its buffer is low |
| hls.js tuned | While more than 1 s is buffered, so down to about 1.25 s | From 2 s behind |

## Options

| Option | Result |
|---|---|
| **List 4 target durations for browsers** | Chosen. Shaka then seeks to its target. A reload that asks for an older segment gets a longer playlist, so no segment is skipped after a burst. Viewers of parts cannot rewind |
| List late media as gaps, or answer 404 | Not built: it breaks the promises, and Shaka can fail fatally on gaps |
| Shaka's `liveSync`, as the manual had it | After an encoder outage Shaka's live edge is 1 s beyond the media. It ran at 1.5 times into 3 further stalls in 15 s. The manual's snippet now follows the buffer |

Two versions of that snippet reacted to the latest buffer length, and changed the rate several times a second without gaining time. It now takes the largest of five.

## Results

Latency in seconds 15 s after the fault, with the longest freeze in parentheses. One run of `TestLatencyRecoversFromFaults` on loopback.

| Fault | Renditions | Shaka default | hls.js tuned | hls.js default | hls.js documented | segrelay player |
|---|---|---|---|---|---|---|
| None | 1 | 0.6 | 0.8 | 0.85 | 0.73 | 0.67 to 0.81 |
| | 2 | 1.3 | 1.36 | 1.5 | 1.37 | 0.66 to 0.72 |
| A parent in every tier crashes or hangs | Both | Unchanged, no freeze | The same | The same | The same | The same |
| The edge crashes | 1 | 0.61 | 0.77 (0.2) | 0.81 (0.2) | 0.71 (0.2) | 0.74 (0.2) |
| | 2 | 1.24 | 1.35 | 1.59 | 1.37 | 0.67 (0.4) |
| The edge hangs | 1 | 0.52 (10.0) | **1.23** (1.2) | **1.98** (1.2) | 0.73 (1.3) | 0.72 (1.3) |
| | 2 | 1.13 (9.2) | 1.35 (0.6) | **1.90** (0.5) | 1.37 (0.5) | 0.68 (1.4) |
| The encoder crashes, and the standby takes over | 1 | **1.84** (1.9) | **1.24** (1.6) | **1.77** (1.6) | 0.72 (1.7) | 0.74 (1.9) |
| | 2 | **1.92** (1.3) | 1.35 (1.1) | **1.78** (1.0) | 1.37 (1.1) | 0.73 (2.0) |
| The publisher crashes, and the standby takes over | 1 | **1.56** (1.1) | **1.25** (0.6) | **1.33** (0.6) | 0.73 (0.8) | 0.68 (0.6) |
| | 2 | 1.29 (0.8) | 1.14 (0.6) | 1.14 (0.5) | 1.14 (0.5) | 0.69 (0.9) |

The bold figures miss the target, and in other runs default Shaka stayed at up to 2.5 s. After a freeze of under 3 s, no playlist makes those players seek or accelerate.
Only shorter freezes help: before each part had its own failover deadline, a hang of the parents froze every player for 0.5 to 0.7 s.
Default Shaka's 10 s are its timeout for the request in progress, which steering does not abort.

## Why no playlist corrects a short freeze

From the sources of Shaka 5.3.8 and hls.js 1.7.4:

- Shaka's `onPollWindow_` seeks only if the position is before both the window's start and `minSeekRange_`, a constant 3 s, from its target. That target is
  locked at the first playlist. Its only other seeks cross a hole in the buffer or nudge a stuck decoder, and only DASH's `ServiceDescription` changes its rate.
- hls.js's `synchronizeToLiveEdge` needs a position outside the window and `readyState < 4`, or `liveMaxLatencyDuration`. Its rate needs over 1 s of buffer.

So such a player resumes with the first media that it receives, and keeps that media's age as its latency.

| Option | Verdict |
|---|---|
| Remove the late media from a browser's playlist | Not built: it skips numbers, against P3 |
| Hold a late Shaka until it is 3 s behind | Not built: it doubles the freeze on purpose |
| Let the standby drop its 2 s of backlog | Not built: viewers of whole segments need it to refill their buffers |
| The watchdog | Default Shaka's freeze falls from 10 s to 1.7 s, and it then stays 2.4 s behind instead of seeking |
| **Take over before the buffer is empty** | Chosen |

## A lease that ends with the connection

The start at the next keyframe and the rejection of a timeout for parts are **superseded** by [takeover](takeover.md).

A publisher keeps one request open at each origin for each RTMP, SRT or fMP4 encoder. When the writer's last one ends, the origin releases the lease and wakes the standby through
its inventory. Consent and fencing are unchanged, so one broken link deposes nobody. A timeout of a few parts would also cover hangs, but was rejected: every 0.8 s pause of a contribution link would cause a takeover.

Default Shaka with one rendition, after a crash of the encoder. Each row adds one change:

| Change | Grant after | Latency before and after |
|---|---|---|
| None | 2 s | 0.6 and 1.84 s |
| The release, and a start at the standby's next keyframe | 55 ms | 0.62 and 1.57 s |
| Upload the new writer's first parts at once. It had no upload queue until its first whole segment | | 0.67 and 0.66 s |

The first version skipped to the next keyframe after every takeover, and silently. The promise check failed it in 10 of 21 runs: a slow encoder has not shown that segment,
and a loss must be reported. It now skips only after a release, with a report. The price is up to one keyframe interval of the picture, which the earlier takeover lost too.
hls.js closes that hole, so it can end up nearer to the live edge than its hold-back, where a switch may freeze it.

Latency 15 s after the fault, with the longest freeze, in one run on 7 cores of a shared machine:

| Fault | Renditions | Shaka default | hls.js tuned | hls.js default | hls.js documented | segrelay player |
|---|---|---|---|---|---|---|
| The encoder crashes | 1 | 0.58 (0.2) | 0.63 | 0.59 | 0.46 | 0.71 |
| | 2 | 1.28 (0.2) | 1.22 (1.0) | 1.58 (1.0) | 1.23 (1.0) | 0.75 (1.1) |
| The publisher crashes | 1 | 0.73 (0.3) | 0.50 | 0.65 | 0.43 | 0.75 |
| | 2 | 1.17 | 1.15 | 1.40 | 1.15 | 0.75 |
| The publisher hangs | 1 | **1.61** (1.3) | **1.26** (1.2) | **1.61** (1.1) | 0.74 (1.2) | 0.71 (0.9) |
| | 2 | **2.16** (1.1) | 1.38 (1.2) | **2.33** (0.9) | 1.36 (1.2) | 0.76 (1.4) |
| The edge hangs, and is killed after 2 s | 1 | **2.38** (1.7) | **1.26** (1.1) | **1.96** (1.2) | 0.71 (0.6) | 0.73 (0.8) |
| | 2 | **2.53** (1.1) | 1.38 (1.0) | **2.11** (0.7) | 1.38 | 0.73 (0.7) |

## A hung edge

A reload that is held for three parts means a paused encoder or a hung edge. The segrelay player now asks the same edge for the playlist without directives, and moves if that takes 0.5 s.

| Change | Freeze |
|---|---|
| None | 1.3 s |
| The probe | 0.76 s, and then 0.38 s, because hls.js overwrote frames that Chromium had decoded |
| A seek in place after that overwrite | One freeze. It lasted 4.4 s if a part's request timed out: an open segment has no URL, the error handler threw, and the player joined again |
| The handler takes the playlist's URL | 0.7 to 0.9 s in eight runs. A ninth, which shared its cores with another cluster and three browsers, just exceeded the limit of 1 s |

The hls.js snippet follows the same steps, with 0.7 to 0.9 s in four runs. Documented Shaka still freezes for 1.6 to 1.9 s, because one timeout covers its held and its other requests.

## The freezes of the endurance test

The player of parts was 3.1 s behind in three samples. The parents' faults were a coincidence. Three players with hls.js's log and no such fault each froze
about 14 times in the three minutes after one takeover, for 2.4 s each. A sample waits for playback, and so saw the end of a freeze. It takes two conditions:

- hls.js times a period by its audio if that starts first, as it does at an encoder's start. Its segments then end up to 21 ms after their buffered video.
- If the back buffer is trimmed during an append, hls.js forgets the segment's parts. It then keeps choosing that segment, which counts as buffered, until its parts are no longer listed.

Dropping the leading audio in the packager would protect every hls.js with a `backBufferLength`, but loses frames, which its property test refused.
The player restores the parts instead. Doing so after the append was too late, and reloaded them in a loop. With a forced trim, 10 s had four freezes
and a p99 of 3.14 s before, and none and 0.66 s after.
