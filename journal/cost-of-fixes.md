# What the bug fixes cost

`go run ./bench edge` ran on an idle 32-core AMD EPYC virtual machine, alternately for ea79850 and 044cc21, after one warm-up of each. It has 1,300 viewers on the household path, with measured admission off.

| Commit | Core µs per viewer-second | p99 delay in ms |
|---|---|---|
| ea79850 | 582, 659, 639 | 453, 496, 490 |
| 044cc21 | 647, 581, and one invalid run | 498, 485 |

In the invalid run the hypervisor took 12% of the edge's cores, and the benchmark rejected its own emulator (761 µs, 3,490 ms). The valid runs show no difference beyond their spread.

With 60 edges of one viewer each at 2% of the reference bitrates, in one run, an edge used 1.38% of a core at ea79850 and 1.53% at a961a8d, and a regional 4.8% and 5.8%.

**974 nodes on one machine** at b3a6e8f, with 900 viewers on 24 cores beside other work, gave no result on delay: the load average was 850, and the median delay 20 s. No byte was wrong, and every listed URI was served.
Viewers skipped numbers, and some got a playlist that ended one MSN earlier than their previous one. That was traced later, as [N229](n229-late-edge-ends-earlier.md).

At 2ab3227, on 32 idle cores with 900 viewers at 2% of the reference bitrates, one node per tier was killed and then the writer; later the new writer, an origin, a shield and a regional were paused together.
P1 to P5 held, with a worst delay of 5.86 s, and there were 1,808 stalls. On 13 nodes with 30 viewers, one run each, only the simultaneous pause stalled viewers: all 30 for 0.12 s each, against 3 for 0.37 s at ea79850.
That takeover waits for the paused origin, and the worst delay was 2.3 s against 1.7 s.

**Long tests** ran once at e035a92 or shortly after, on five cores beside other work. Those of `test/ingest` and `test/operations` passed, and `test/parts` showed [N217](n217-survey-awaits-the-peer.md).
`test/durability` had one refused join. `test/routing` and `test/faults` were stopped early, and each had three failures, of delay limits, refusals or failovers; `TestManyColdStreamsRunBesideTheMainStream` fails on those cores at ea79850 too.
In one of its two runs on later commits, viewers of the starved publisher's streams got a segment twice or missed one. That was traced later, as [N306](n306-delayed-first-segment-misaligns-variants.md).
