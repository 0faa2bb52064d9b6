# Failover under overload

> Timeouts grow with the announced scheduling delay. 0 to 2 failovers instead of about 1,100. Its formula is **superseded** by failover-by-progress.

## Problem

974 nodes on a machine that other work had saturated made 10,285 failovers and did not recover within 100 s. The
[smaller reproduction](../../../docs/scale.md#overload) has 246 nodes on 8 cores. 100 busy loops did little: 5 failovers, p99 0.9 s.
200 collapsed the tree in every run. Deliveries almost stopped after 4 s, and the cores stayed saturated for 8 s after the loops had ended.

To separate the shortage from the reaction to it, one build had its timeouts set so high that it never failed over. With 200 loops its
p99 was 2.6 s instead of 21.6 s. The reaction was the collapse.

## The loops

1. A starved parent is silent for 500 ms, or late with a segment. Its children move to a fallback that is just as starved, and repeat their fetches.
2. Each silent or penalized parent adds a watch, and so does the probe for a stalled stream. Each watch is a TLS handshake and more heartbeats
   for a process whose share of the CPU is already used up.
3. A ping that is unanswered for 2 s closed the connection, and a handshake was abandoned after 3 s. The parent then did the work of 797
   handshakes whose clients had left, and no work that made progress.
4. Isolated edges answered 503, so 900 viewers changed edge 38,518 times.

Backfill was a suspect and played no part: the nodes kept their windows.

## Options

200 busy loops, one run each unless more figures are given. The machine is shared, so differences below a factor of two mean little.

| Variant | Node failovers | Failed watches | Delivery p99 | Timely again after |
|---|---|---|---|---|
| Before | 1,162, 1,085, 1,099 | 1,473, 906, 1,057 | 21.6, 18.0, 20.2 s | 12, 8, 8 s |
| A: no further watches after a silent parent has answered late, or after an own late pass | 1,637 | 659 | 18.5 s | 14 s |
| B: wait 15 s for handshakes and pings | 1,033 | 0 | 10.0 s | 6 s |
| A and B | 1,549 | 4 | 19.8 s | 8 s |
| B, and never fail over | 0 | 0 | 2.6 s | 2 s |
| B, and timeouts that grow with the parents' scheduling delay | 17 | 0 | 3.7 s | 2 s |
| **The same, also for probes and isolation** | 0, 0, 2, 2 | 0 | 1.2, 1.2, 1.4, 1.7 s | at once |

The wrong guess was A: that the handshakes of new watches were the loop. With fewer watches, the children changed between the same
few starved parents instead, and lag failovers doubled. B removes loop 3 and nothing else.

Any backoff that the child learns from its own failovers comes too late, because the first three per node are already 700.
The evidence has to exist before the first timeout. Three sources were considered:

- **The child's own late passes.** An edge that its viewers saturate would then be slow to leave a parent that really hangs.
- **Gaps between heartbeats.** A child sees them in steps of 125 ms, and a lost packet looks the same.
- **The parent measures how late its own heartbeat timer fires, and announces that.** Built. In the collapse the values were 50 to 550 ms.

## Why real failover is not slower

- The margin follows the **second** largest delay among the watched nodes. One failed node per tier leaves it at 0.
- A node announces the second largest of its own delays, so one pause counts for nothing.
- A dead host or link no longer needs the ping. `TCP_USER_TIMEOUT` closes the connection after the same 4 s, and the kernel of a
  starved process still acknowledges.

The factor of 16 was the first value tried. It makes 150 ms of scheduling delay cover the 2.6 s that segments were late without any failover.

The price: while two watched nodes are both 50 ms late twice in 5 s, a real hang costs 0.8 s more, and up to 8 s more in a deep overload.
In three runs of `test/faults` on 2 cores, a margin appeared only in the test with 52 nodes.

## Just after a failover

That test failed in 3 of 13 runs on 2 busy cores because edges failed over twice. Their new parent had just restarted, and was silent for over 500 ms
while it answered 45 handshakes and loaded the window. Its scheduling delay was announced 100 to 300 ms too late. The silence timeout of the new
parent is now doubled for 2 s after a failover, and none of 20 runs had a second failover. A second hang in one tier within 2 s costs 500 ms more.

In about 1 of 10 such runs, before and after these changes, viewers got errors instead. In the runs that were traced, the last edges needed 1.6 s to
reconnect to the restarted regionals, and were isolated for 0.3 to 0.5 s with their handshake already queued. A running reconnect now defers
isolation to 2.5 s. An edge that is cut off is not affected, because its watches are silent and not broken.
