# W13: does one failure in a full network refuse a watching viewer?

Real processes were filled through `/join`, and then lost their first edge while refused clients kept retrying. Each case ran once.

| Network | Fault | Watching viewers refused or stalled |
|---|---|---|
| `max_viewers` of 30 and 30; of 60, 10 and 10; three zones of one edge; a large edge alone in its zone; two zones of four | Killed, and paused | None |
| `max_bandwidth` for 30 and 30; for 60, 15 and 15 | Killed, and paused | None |
| No limits, links for 100 and 100 | Killed | None |
| No limits, links for 140 and 70 | Killed | None, but 98 step-downs |
| No limits, links for 320 and 40 | Killed | **9 refused:** [N168](n168-reserve-of-unequal-edges.md) |

With `max_bandwidth`, segments of the initial surge arrived up to 7.4 s late, before the fault and without a stall. Those were the first segments of one or two viewers, who started that late.
It needs both 2% of the reference bitrates and 140 clients that retry without a pause, whose refusals probably use up the paced 3 Mbit/s. With `Retry-After` honoured the worst delay was 3.0 s, and at half of the bitrates 1.6 s.
