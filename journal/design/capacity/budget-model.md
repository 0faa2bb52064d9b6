# One budget, and one decision

> Price bytes, requests and connections, and shed only what exceeds the present budget. An edge of phones that lost 60% of its CPU kept 30 to 49% of them, where it used to keep none.

This replaces the CPU's estimators of [lateness](lateness.md) and the rules for which viewers move in [slow-edge](slow-edge.md). [proven-rate](proven-rate.md) has the part behind a proxy,
and [arrival-rates](arrival-rates.md) what the other edges do with the result. [The manual](../../../docs/admission.md#the-model) states the model.

**Problem.** A half-full edge that lost 60% of its CPU for 8 s moved all of its 7,000 viewers, in 3 of 3 runs. Joins had no price, so edges reported 17 to 40% while their machines were 90% busy.

**Wrong guess:** the cause was believed to be the rule that moved every viewer who lacked two segments. That rule added to it, but the selection itself never ended. It subtracted only a moved viewer's bytes,
because most players ask the original edge again after a redirect. Requests are 58% of a phone's work, so no number of moves reached the target. The edge now counts the repeated redirects that really occur.

## The decision

`admission.Decide` takes the measurements and its previous result. The lag only starts the shedding. The amount follows from the load that remains and the present budget, and is computed anew at each tick.
So the moves end when enough viewers have left or the fault has ended, however far behind the others still are.

| Question | Choice | Why |
|---|---|---|
| What a request costs | The sessions' time, less their bytes at the cost of large writes | A fixed 32 KiB needed a correction for still pictures. This is exact at the measured mix |
| Slow readers | They count with the requests that they omit | Dividing by all reserved requests was simpler. It lowered the cost by 8% in the first 2 s of each encoder outage |
| The present speed | The last 0.5 s of work, in which one tick counts as at most 125 ms | The old rule took the rate of one backlog, so a pause of the machine looked like a lasting loss. It also froze that rate while the edge was late |
| When the edge is late | A lag of 250 ms above 96% | At 150 ms, a loss of 64% for half a second began to move viewers whose buffers covered it |
| A backlog that stands | Late after 3 s above 93% | The fleet's simulation kept an edge at 97% for good, with delays of 3 s and no growing lag |
| When viewers step down | At a lag of 1 s, or 0.6 s without other edges | At 0.6 s, one run stepped 757 down although every move found room. In 40 simulated fleets, 1 s had 29% fewer step-downs and as many stalls |
| Which speed a healthy edge uses | The mean of 4 s. Joins also stay within 1.2 times the present one | The present speed varies so much that it refused the first renditions of admitted joins |
| Who moves | Whole segments before parts, the newest first | Their buffers cover the handshake |

The proposed order of remedies had step-downs before moves. I reversed it: a 410 makes players avoid the variant afterwards, saves only a third of a phone's cost, and the tests require none while other edges have room.
Fewer reloads need no mechanism, because a viewer who is behind fetches several segments for each. Taking parts away from a playing viewer would stall it, and was not built.
Rewind and backfill can draw on the spare share from which `computeArrivalRate` starts, as a class below `ClassCatchingUp`.

## Two livelocks

| Symptom | Cause | Change |
|---|---|---|
| Most of 42,000 joins were neither served nor refused | Joins were confirmed on a clock that stood still while the handshake queue grew | The real clock |
| 24 of 500 clients with a timeout of 1.5 s got into an idle edge | Joins waited 3 s for proof, and a reload right after a fast download proved nothing | 0.9 s, and that reload counts: 500 of 500 |

The shorter wait alone refused 334 to 813 of 1,300 simulated joins from distant lines. TCP shows their link within a second, so those are now admitted when the wait ends.
On a traffic shaper for 188 viewers, that admitted 226 to 269 in a surge of 1,000 a second, and stepped 88 to 143 down. With the second step of the ramp after 0.45 s instead of 1 s, it is 149 to 180, and 0 to 29. Nobody stalled.
**That is worse than the wait of 3 s,** and two of those three long cases fail. An edge that answers within 1 s and refuses nobody on a wide link must have admitted 200 viewers 1.1 s after the first join.

## Handshakes

| Rule for a handshake that has waited 0.9 s | 7,500 joins for parts at 1,000 a second, one core |
|---|---|
| It waits (cf66230) | 3,169 admitted, no stall, startup p99 4.9 s; one run |
| It is closed | 44,000 to 67,000 closed connections, and 885, 0 and 876 viewers stalled; three runs on a slower host |
| **Only a client's first one is closed** | 3,179 admitted, 5,354 closed, no stall, startup p99 9.5 s; one run |

The load generator retries at once, and each accept and close costs CPU that no scheduler controls. Closing gives a client a prompt answer, and costs the admitted ones a later start.

On ten real edges, the viewers of a failed edge waited 3.3 to 4 s for their handshakes at backups that were 43 to 68% busy. The scheduler treats every response as due within 1 s, so handshakes got 4% of a burst.
An arriving viewer looks like a join until its request is read, but they come together. While a quarter of the new connections turn out to have a session, handshakes are not closed, and have the weight of playing viewers.

## Reservations and connections

A session whose player has closed its connection now ends after 1.5 segments instead of 4 s. Ending it at once would be wrong: many clients open a connection for each request, and would come back through the reserve, past the join limit.
For the same reason an answered join keeps its 4 s.

## Results

These ran on cores of a shared AMD EPYC virtual machine, once each unless there are several figures.

| Case | cf66230 | Now |
|---|---|---|
| 42,000 joins at 4,000 a second on four one-core edges: neither served nor refused | 15,000 to 26,000, on another machine | 0, with 11,204 admitted and no stall |
| Half of 4,500 viewers leave: sessions 2 s later | 4,500 | 2,339; 2,474 |
| The same: refusals at their return | 0 | 0; 0 |
| All connections of 4,500 phones are reset on a core that is 45% busy: stalled viewers | 3,102 | 2,727 |
| One of three edges of phones loses 65% of its core for 8 s, with 4,855 viewers | Not run | 24% moved, no stall |
| The same with 5,402 | Not comparable: its edge had 4,507, and was never late | 50% moved, 1,028 stalls of 266 s |

One of six one-core edges lost 60% of its CPU for 8 s, with 30,000 phones, in alternating runs. The host took 200 to 400 core-seconds from each run of the first two pairs, which overloaded every edge, and under 4 from the last.

| Pair | cf66230: admitted; share that the edge kept; stalls after the fault began | Now |
|---|---|---|
| 1 | 23,808; 0%; 1,809 | 29,994; 30%; 45,637 |
| 2 | 28,172; 0%; 47,842, of which 17,374 over 10 s after the fault | 29,993; 49%; 5 |
| 3 | 30,000; 0%; 17 | 30,000; 38%; 0 |

The new version had no stall later than 10 s after the fault. The edge filled up again where joins were waiting, and otherwise kept its smaller audience.

**Missed.** The reset needs 2.3 s of handshakes beside the playback, which no order of service fits into the buffers. With 5,402 viewers, the two one-core targets needed about 3 s for 2,700 arrivals.
On three small edges, the reserve for handshakes also ends the joins at about 38% of the CPU instead of 60%.

With real processes, an overloaded CPU stepped 2, 3 and 200 viewers down in three long cases, the last after a still picture. That was before a healthy edge used its mean speed, and was not repeated.
Behind a proxy, audiences in which every line is slow were not all admitted within 25 s. cf66230 did not run these cases on the same machine.
