# What the bug fixes cost

> Measure the bug fixes against ea79850. No difference at one edge; 974 nodes need more than 24 cores.

`go run ./bench edge` ran on an idle 32-core AMD EPYC virtual machine, alternately for ea79850 and 044cc21, after one warm-up of each. It has 1,300 viewers on the household path, with measured admission off.

| Commit | Core µs per viewer-second | p99 delay in ms |
|---|---|---|
| ea79850 | 582, 659, 639 | 453, 496, 490 |
| 044cc21 | 647, 581, and one invalid run | 498, 485 |
| ea79850, in a later series | 561, 522, 581 | 444, 432, 444 |
| a57b2fc, in that series | 570, 574, 524 | 444, 451, 447 |

In the invalid run the hypervisor took 12% of the edge's cores, and the benchmark rejected its own emulator (761 µs, 3,490 ms). The valid runs show no difference beyond their spread, except in memory: 118 to 134 MB at a57b2fc, against 115 to 117 MB.
A series for f8bbbb0 on a busy host gave 649, 547 and 702 µs, against 645, 547 and one invalid run.

With 60 edges of one viewer each at 2% of the reference bitrates, in one run, an edge used 1.38% of a core at ea79850 and 1.53% at a961a8d, and a regional 4.8% and 5.8%.

**974 nodes on one machine** at b3a6e8f, with 900 viewers on 24 cores beside other work, gave no result on delay: the load average was 850, and the median delay 20 s. No byte was wrong, and every listed URI was served.
Viewers skipped numbers, and some got a playlist that ended one MSN earlier than their previous one. That was traced later, as [N229](../../bugs/players/n229-late-edge-ends-earlier.md).

At 2ab3227, on 32 idle cores with 900 viewers at 2% of the reference bitrates, one node per tier was killed and then the writer; later the new writer, an origin, a shield and a regional were paused together.
P1 to P5 held, with a worst delay of 5.86 s, and there were 1,808 stalls. On 13 nodes with 30 viewers, one run each, only the simultaneous pause stalled viewers: all 30 for 0.12 s each, against 3 for 0.37 s at ea79850.
That takeover waits for the paused origin, and the worst delay was 2.3 s against 1.7 s.

The simultaneous pause **failed** in three later runs on 32 idle cores: at f8bbbb0, at 2ab3227 and at 351e136. In the last, half of the machine was busy before any fault,
and the worst delay was 0.7 s for one killed node per tier and 2.2 s for the killed writer. From 3 s after the pause until the end of the run, no core was idle. The origin's survey then went unanswered by 841 edges,
so the grant took 17 s and skipped 36 MSNs. P1, P2 and P4 held, but P3, P5 and P6 did not. What used the CPU was not profiled; a stalled stream makes every node watch further parents.
With 245 nodes and 225 viewers on 8 cores, at f8bbbb0, the same faults broke no promise, and the worst delay was 2.6 s. On [28 machines](where-the-time-goes.md#beyond-the-limits), 974 nodes did not saturate their cores, and the grant took 3.1 s. That entry also compares the whole network with ea79850.

**Long tests** ran once at e035a92 or shortly after, on five cores beside other work. Those of `test/ingest` and `test/operations` passed, and `test/parts` showed [N217](../../bugs/storage/n217-survey-awaits-the-peer.md).
`test/durability` had one refused join. `test/routing` and `test/faults` were stopped early, and each had three failures, of delay limits, refusals or failovers; `TestManyColdStreamsRunBesideTheMainStream` fails on those cores at ea79850 too.
In one of its two runs on later commits, viewers of the starved publisher's streams got a segment twice or missed one. That was traced later, as [N306](../../bugs/ingest/n306-delayed-first-segment-misaligns-variants.md).
