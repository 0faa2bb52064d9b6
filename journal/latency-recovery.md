# Latency after a freeze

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
