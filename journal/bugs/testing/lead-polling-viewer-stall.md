# Lead: a polling viewer stalled for 0.2 s when an edge hung with one node of each other tier

**Not reproduced.** An independent tester, which is a model, saw it in one of 16 viewers, and left no script.

One hundred polling viewers played on a supervised edge of a cluster with two nodes in each tier. The edge was paused at five phases of the segment cycle, 0.2 s apart: alone, and together with the regional,
the shield and the origin above its backup.

| Fault | Stalls | Worst delivery delay of each run |
|---|---|---|
| The edge alone | 0 | 0.75 to 1.24 s |
| One node in each tier | 0 | 0.75 to 1.32 s |

A viewer stalls at a delay of about 2 s. The upper tiers repair their faults while the watchdog is still waiting, so they add almost nothing.

Without the watchdog, a viewer leaves only at its own timeout. With 2 s, that uses up its whole buffer, which would explain a stall of 0.2 s. Whether the tester's edge was supervised is unknown.
