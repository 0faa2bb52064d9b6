# W3: do viewers stall when one edge loses 75% of its CPU or link?

With its CPU, sometimes. `TestViewersLeaveASlowEdgeDuringASurge` ran on 4 cores of a shared machine, although it needs 6 idle ones. It stays open as [K18](k18-lost-capacity.md).

| Loss | Stall seconds in single runs |
|---|---|
| Half of the link, or half of the CPU beside busy edges | 0; 0 |
| 75% of the link, steadily and in bursts | 0; 0 |
| 75% of the CPU | 205; 0; 0. Release ea79850, in turn with the last two: 0.9; 135 |
| The same beside busy edges | 41 |

The runs with 205 and 135 s also broke P5, and the first P3, and the one with 41 s exceeded twice the healthy delay. The test fails for those, because its marker excuses only stalls.
The broken promises are [N182](n182-slow-edge-exceeds-six-seconds.md). The path emulator was late for 4 to 10% of its bursts in the runs of the CPU that reported it, so their figures are upper bounds.
