# What the bug fixes cost

`go run ./bench edge` ran on an idle 32-core AMD EPYC virtual machine, alternately for ea79850 and 044cc21, after one warm-up of each. It has 1,300 viewers on the household path, with measured admission off.

| Commit | Core µs per viewer-second | p99 delay in ms |
|---|---|---|
| ea79850 | 582, 659, 639 | 453, 496, 490 |
| 044cc21 | 647, 581, and one invalid run | 498, 485 |

In the invalid run the hypervisor took 12% of the edge's cores, and the benchmark rejected its own emulator (761 µs, 3,490 ms). The valid runs show no difference beyond their spread.

With 60 edges of one viewer each at 2% of the reference bitrates, in one run, an edge used 1.38% of a core at ea79850 and 1.53% at a961a8d, and a regional 4.8% and 5.8%.

**974 nodes on one machine** at b3a6e8f, with 900 viewers on 24 cores beside other work, gave no result on delay: the load average was 850, and the median delay 20 s. No byte was wrong, and every listed URI was served.
Viewers skipped numbers, and some got a playlist that ended one MSN earlier than their previous one. Those were not traced. The run needs a repetition with enough CPU.
