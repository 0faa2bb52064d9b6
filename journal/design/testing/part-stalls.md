# Stalls and cost of viewers of parts

> Simulated viewers of parts start as real players do. No stall in three runs of 1,300 viewers, and at most 222 ms on a hung edge; twice the viewers per core of nginx is missed.

**Problem.** With 1,300 viewers of 200 ms parts on the household path, every run had stalls, so none counted. In the scale rehearsal, all
such viewers of a hung edge stalled for up to 1.4 s. A is a shared Zen 5 virtual machine with 8 cores, and B an idle Zen 3 with 32.

## The stalls were the simulated viewer's

Two traced runs on A had 15 and 4 stalls, all at a session's second part. The viewer began to play with one part, and only then requested the next.
In TCP's slow start on a long line, that took 200 to 252 ms. Real players start differently:

| Rule | Before | Now | Source |
|---|---|---|---|
| Start | Three parts back | Exactly at `PART-HOLD-BACK`, 1.25 s for a ladder | The definition of a stall; hls.js 1.7.4 and Shaka Player 5.3.8 |
| First download | That part | From the preceding keyframe, which adds no buffer but opens TCP's window | `getNextPart` in hls.js, `getIteratorForTime` in Shaka |
| Playback begins | With any part | With 200 ms | Chromium, given one frame at a time, began at 205 to 271 ms in four cases |
| Listed parts in flight | One | Two over HTTP/2; one with `--adaptive` | Shaka's `segmentPrefetchLimit`; hls.js has one |
| After an encoder outage | Three parts | `PART-HOLD-BACK` | As for [segments](viewer-model.md#stalls-after-an-outage) |

The first three rules alone gave no stall in two runs. **The change of the viewer removed these stalls, and no change of the edge.**
The viewer is a composite that no single player matches, and it no longer simulates the segrelay player's buffer of three parts.
It still starts with 250 ms, which one lost retransmission can use up.

## What the edge added

With the new viewer, 3 of 17 runs still had one stalled viewer each. We logged `TCP_INFO` and every write before each slow part.

| Trace | Cause | Change |
|---|---|---|
| 2 to 8 packets unacknowledged for 200 to 350 ms | The line's buffer dropped the end of a part. Linux probes after three round trips, and in loss recovery waits for its retransmission timeout | The PING for a single overdue packet now follows any overdue tail |
| A pacing rate of 2 Mbit/s for 400 ms; elsewhere a part that took 1.8 s | BBR's estimate had collapsed in loss recovery. We inferred that the 2 s between two restarts prevented the correction | 500 ms |
| Four parts of 20 kB in 15 to 34 ms each, and the next in 287 ms | Presumably a starting viewer waited behind the playing ones | [The session models a buffer of parts](../capacity/restart-after-pause.md) |

These were not measured apart. Afterwards, five of six runs on A had no stall. In the sixth, all viewers were about 700 ms late at once while the hypervisor took
15% of the cores, and one stalled for 17 ms. The slowest part of a run takes 0.4 to 1.2 s, against 0.3 to 0.4 s in two runs with the old viewer. In the traces it is mostly one line, on which
most parts take 230 ms. We did not find why.

## A hung edge

The viewer waited 1.5 s for a hint and 1 s for its probe. It now has the segrelay player's timeouts: three part targets, and then 500 ms, each plus four round trips.
After an answered probe it blocks again, because polling made the first parts after a pause late. `bench/scale` had no target for the stalls of displaced viewers of parts, and now has that of the others.

| Viewers of parts on the hung edge | Stalled | Worst delay |
|---|---|---|
| Before, 120,000 viewers | 568 of 568, for up to 1.4 s | 2.6 s |
| After, 4,000 viewers on one machine, three runs | 0 of 59; 29 of 99, for up to 222 ms; 0 of 59 | 1.1, 1.3 and 0.9 s |

## Cost

The profile is flat: incoming packets 31%, `sendto` 21%, the cipher 9% with AVX-512, the handler 8%, and allocation with garbage collection 5%.
A packet capture showed 13 to 18 bursts per viewer-second, where 64 KiB allows 10.5. A part of 40 kB often left as 33 kB and 7 kB.

| Variant, on A | Bursts per viewer-second | Process µs per viewer-second | Packets lost |
|---|---|---|---|
| Before | 13.3, 14.5 | 415–494 in five runs | 0.09% |
| **Enlarge the bursts if that saves a last one of less than half the size** | 11.6 | 426–483 in four | 0.08–0.09% |
| That, and size them by the whole measured rate instead of half | 12.0 | 436, 459 | 0.10%, and a stalled viewer |
| That, and keep the highest rate of 8 s against noise | 12.5 | 379–461 in four | 0.08–0.09% |

The bursts fell by an eighth or more, but **the gain in CPU time is within the noise.** On A, whose kernel is Linux 7.3, the cores' idle time gave costs from 296 to 779 µs for equal work, so only the process's time is usable.
I expected Go's allocations to matter with ten requests a second. The avoidable ones are under 2%, and stayed.
On Zen 3, the remaining lever is [an AES-GCM for VAES without AVX-512](../transport/cipher.md#processors-without-avx-512). conda-forge has no AWS-LC either, and we did not write our own.

## Results

`bench compare --scenarios household --peers nginx-new-short`, three alternating runs each. Costs are those of the cores on B, and of the process on A. nginx broke a promise in every run.

| Machine | Workload | Cost | p99, ms | Stalls | nginx's cost | Ratio of medians |
|---|---|---|---|---|---|---|
| B | Parts, 100 joins a second | 869, 796, 741 | 168, 161, 158 | 0 | 1,505, 1,436, 1,427 | 1.80 |
| B, beside another benchmark | Parts, admission off | 786, 780, 782 | 164, 164, 164 | 0 | 1,520, 1,415, 1,463 | 1.87 |
| A | Parts | 440, 401, 437 | 128, 123, 127 | 0 | 965, 880, 981 | 2.21 |
| B | Segments | 553, 542, 582 | 459, 455, 451 | 0 | 1,051, 888, 1,013 | 1.83 |
| B | Segments, 71b615c, before parts | 674, 682, 724 | 545, 569, 590 | 3, 0, 0 | | |
| B, beside another benchmark | Segments | 544, 583, 591 | 449, 440, 453 | 0 | 987, 958, 1,022 | 1.69 |
| The same, partly | Segments of a stream with parts | 525, 498, 486 | 428, 444, 412 | 0 | | |
| A; the emulator was late twice | Segments | 296, 320, 301 | 420, 422, 422 | | 529, 542, 506 | 1.76 |

**The target of 2 is missed.** A's ratio for parts does not count, since a process's time omits some interrupts.

**A cold edge gives whole segments too early.** At 1,000 joins a second with measured admission, a third of the joins on B got whole segments, although all 1,300 viewers of parts need half of its CPU time.
One of those three runs had two stalls, which we did not trace. On A it happened in four of eight runs, and at 100 joins a second to 12% in B's first run above.
The first estimate of the CPU's capacity comes from connections in slow start, and rose more than fivefold within 4 s in a trace. That is not corrected.
