# Measuring what default players display

> Measure default players by the frames that they display. At c15e4e7 a silent edge froze Shaka Player for 9 to 10 s.

## Problem

The failover figures came from players with settings, on loopback, and from the arrival of segments. The main job names unmodified players on a household line.

## Method

[`bench players`](../../../bench/README.md#players) reads a clock from every displayed frame, so a decoder that waits for a keyframe counts as frozen although the player reports no stall.

| Question | Options | Choice |
|---|---|---|
| Where the harness lives | Export it from `test/players` to a package; copy it; run the test binary | The benchmark runs one test of that binary for each trial. Nothing is exported or copied, and the harness keeps its cleanup and its network namespace |
| A line for each browser | Change the default source address before each player starts; one player at a time; a routing rule for each user ID | The user ID. With the first option all players share the last line after a failover, and the second triples the time |
| A ladder on MediaMTX | It has none | segrelay also serves the same single rendition |

## Figures

Frozen seconds in the 15 s after the fault, at c15e4e7 and, after the slash, with the [watchdog](silent-edge.md) and the [continuous takeover](takeover.md). Each is one run on four cores of a shared machine.
`edge-drop` has no neighbor; [that case](address-takeover.md) was measured separately.

| Stream | Fault | hls.js | Shaka | video.js |
|---|---|---|---|---|
| segments | `edge-crash` | 0.00 / 0.00 | 0.00 / 0.00 | 0.00 / 0.00 |
| segments | `edge-hang` | 0.00 / 0.00 | 9.46 / 0.00 | 0.00 / 0.00 |
| segments | `edge-drop` | 0.00 / 0.00 | 9.84 / 9.60 | 0.00 / 0.00 |
| segments | `edge-drain` | 0.00 / 0.00 | 0.00 / 0.00 | 0.00 / 0.00 |
| segments | `encoder-crash` | 0.00 / 0.00 | 0.00 / 0.00 | 1.00 / 1.00 |
| segments | `publisher-crash` | 0.00 / 0.00 | 0.00 / 0.00 | 0.00 / 0.00 |
| segments | `publisher-hang` | 0.00 / 0.00 | 0.00 / 0.00 | 0.00 / 0.00 |
| parts | `edge-crash` | 0.00 / 0.00 | 0.00 / 0.00 | 0.00 / 0.63 |
| parts | `edge-hang` | 1.27 / 0.00 | 10.05 / 0.00 | 2.38 / 0.84 |
| parts | `edge-drop` | 2.20 / 1.49 | 9.45 / 9.77 | 1.63 / 1.52 |
| parts | `edge-drain` | 0.00 / 0.00 | 0.00 / 0.00 | 0.23 / 0.00 |
| parts | `encoder-crash` | 0.00 / 0.00 | 0.00 / 0.00 | 0.00 / 0.00 |
| parts | `publisher-crash` | 0.00 / 0.00 | 0.00 / 0.00 | 0.00 / 0.00 |
| parts | `publisher-hang` | 0.00 / 0.00 | 1.11 / 0.00 | 0.70 / 0.00 |

After its long freezes with whole segments, Shaka stayed 13 to 14 s behind. In the later run of `edge-hang` with parts, hls.js had [skipped a last part](part-hold-back.md) before the fault and had 3.6 s of latency, which hid the fault.
Four cores are too few for the first frame once a standby encoder runs: it took up to 1.4 s in the last three rows. Use the scenario `startup` for that figure.

## Two defects that it found

- In `encoder-crash` with whole segments, video.js showed no frame for 1.00 s in both builds. In the later run that was 10 s after the fault, and it reported no stall. The cause was [a skipped discontinuity](takeover.md#videojs-six-seconds-later).
- Chromium's native player ended with "Segment queue never had any data" at its second switch, when it joined a packaged ladder that listed four to six segments. With joins at a random phase that happened in 5 of 9 runs at c15e4e7 and 4 of 9 now,
  and in none of 16 joins after the first ten seconds. We first took it for a regression, because the benchmark's fixed timing gave 0 of 5 and 2 of 3. [The cause and the fix](chromium-resume.md) have their own entry.

## Takeovers and drains at c476367

Three runs each of `edge-drain`, `encoder-crash`, `publisher-crash` and `publisher-hang`, with both streams and the three players, had two freezes in 72 observations. Both were of parts and lasted 0.23 s:
Shaka Player at a publisher's hang, and video.js at a drain. video.js reported no empty buffer; at the move it loads its buffered parts again. No player left its edge at a takeover.
