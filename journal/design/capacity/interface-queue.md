# Stalls behind the edge's own queue

> Keep TCP from starving viewers behind the edge's own queue. Stalled viewers on a full link fell from 6 to 13 to at most 2 of 160.

**Problem.** On a saturated link, admitted viewers stalled: their connections stayed at 5 to 8 Mbit/s without loss.
A trace of `TCP_INFO` and BBR's state after each segment showed four patterns.

| Trace | Explanation | Change |
|---|---|---|
| The rate is half of what the window and the pacing rate allow | TCP Small Queues allows a socket about two bursts in the interface's queue. A line that counted as slow got [small bursts](../transport/bursts.md), which kept it slow | 1. While the link is paced, a burst lasts at least the connection's queueing delay |
| A nearby peer has a lowest round trip of 2 to 3 ms | It began behind the queue. Linux then sends it the smallest bursts, and a queue of 5 to 8 ms was too short for admission to drain | 2. Three transfers whose lowest round trip is within a nearby peer's queueing delay count as a long queue |
| BBR's estimate falls from 35 to under 1 Mbit/s, and the next segment takes 2.4 s | Unknown | 3. Restart BBR below a sixth of the peak delivery rate |
| BBR leaves its startup at 4 Mbit/s, 90 ms away | Probably the growing queue | 4. Restart it once, if the link is paced and a body would take over 1 s |

TCP Small Queues is inferred from the rates and from the effect of change 1. The kernel was not traced.

## Results

Each figure is one run on a shared 8-core virtual machine. The constants were chosen on these cases. CPU cost was not measured.

| Variant | `TestHouseholdOverload/Link`, `Plain`: viewers stalled | `TestOverloadOfLinkBandwidth`, mixed scenarios: stalls | Cold edge, harsh lines: viewers stalled; refusals |
|---|---|---|---|
| Before | 6, 12, 13 | 9, 13, 53 | 9, 10; 15, 210 |
| No burst shaping | 1, 1, 3 | 18, 20, 53 | |
| The kernel paces the first 2 MiB | 6, 10, 11 | | |
| Only restart slow connections without loss | 1, 1, 2 | | |
| 1, and those peers' round trips multiplied by 6 | 0, 1, 1, 2 | 0, 0, 0, 19 | |
| 1 to 3 | 1, 1, 1, 1, 1, 2 | 0 in seven runs, 1 in one | 5, 7; 93, 123 |
| **1 to 4** | 0, 0, 0, 0, 1, 1 | 0 in five runs | 7; 53 |
| 1 to 4, also while the link is not paced | 0, 0, 0, 1 | | 22, 25; 22, 2 |

Six other household cases then ran three times each. Viewers stalled: `Adaptive` 0, 0, 0; `Polling` 0, 0, 0; `Outage1s` 0, 0, 1;
`SwitchUp` 0, 0, 2; `Pause` 0, 1, 2; `Displaced` 0, 1, 1. The longest stall was 278 ms, and 83 to 91% of the capacity was used.

**A wrong guess** was that the shaping caused everything. Without it the nearby viewers stalled as before, and one household
line retransmitted half of every segment.

**Open:** the two remaining stalls of `Plain` lasted 1 and 133 ms, at the second segment. Earlier traces show such stalls for the
first viewers of the surge, probably before the link is paced. The refusals on harsh lines are not explained.
