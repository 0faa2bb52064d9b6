# Keep a traffic shaper's queue in the edge

> Keep a traffic shaper's queue in the edge, and let first segments wait for it. A surge stalls for seconds or not at all, instead of up to 500 s. Behind a proxy, a surge cannot be told from slow lines in time.

This continues [hidden-bottlenecks](hidden-bottlenecks.md).

**Problem.** A surge of three times the capacity stalled nobody on the machine's own link, but cost up to 500 stall seconds behind a provider's traffic shaper.
I had blamed late evidence, and had concluded that only the deleted wait for a proven rate could help. **That was wrong.** A trace of each tick showed that the edge had found the link after
0.4 s, and then failed to control it. Its send rate averaged 115% of the capacity, the excess collected in 300 sockets, and TCP served playing and starting viewers alike.

**Decision.** Control the queue first, then let first segments wait, and only then look for earlier evidence. [The manual](../../../docs/admission.md#what-the-edge-measures) states the result.
Admission grew by about 150 lines, again against the wish to shrink it.

## The steps

The link carries 188 viewers, and 564 join. Cells are stall seconds of single runs on four cores of an Intel Xeon virtual machine, each with other lines. Every row includes those above it.

| Change | Case | Queue of 50 ms | Queue of 3 ms |
|---|---|---|---|
| Before (d6e277a) | 145 joins a second | 0.4, 0 | 8.8, 1.1 |
| | 1,000 joins a second | 495, 64, 70, 31, 35, 122 | 127, 169, 81, 503, 89, 221 |
| Small surpluses add up, and an idle tick does not raise the send rate | 145 | 0, 0 | 0.3, 0 |
| | 1,000 | 917 (the link was found late), 3.5 | 11, 135 |
| First segments wait 6 s instead of 1.5 s | 1,000 | 0.1, 0 | 1.5, 8.7 |
| They wait 8 s, in order of arrival. Retransmissions count as evidence | 1,000 | 0, 0, 0, 0 | 8.0, 0.4, 8.3, 0.2 |
| After a queue, the send rate returns to the capacity in 0.6 s instead of at once | 1,000 | | 0, 0, 0, 0.04 |
| The same | Parts, 1,000 | 567 | 168 |
| Listed media keeps its priority after a refused reload | Parts, 1,000 | 217, 195 | 0.9, 0.2 |
| The pacer gets back the unused part of a grant | Parts, 1,000 | 0, 0 | 0, 0 |
| | Parts, 145 | 0.2, 5.8 (before: 375, 452) | 1.2, 9.0 (before: 1.1, 0.9) |

A longer wait for first segments had been tried before, and had gained nothing. It could not, because the edge's order of service had no effect on bytes that were already in the sockets.

Three of these were plain faults, which also affected a local link:

- The pacer charged a whole burst for every grant. Parts are smaller, so a full edge sent only 78% of its rate, and then lowered its estimate of the link from 690 to 546 Mbit/s.
- A player of parts reloads beside its downloads. When that reload got 410, its remaining parts got the lowest priority, and it waited 3 to 8 s for them before it read the 410. The flag is deleted.
- A first segment's priority included its estimated transfer time, so a distant new viewer preceded the playing ones.

The promise check found a fourth. A session's byte rate was counted in bytes, so 5 s of the highest rendition exceeded the whole burst of the lowest, and a viewer who had stepped down got 429. It is now counted in seconds.

## How long a first segment may wait

The wait turns stall seconds into startup seconds, so both count. The independent checker pointed out that 8 s exceeds the 5 s after which Shaka Player repeats a request.

| Longest wait; six runs each at 1,000 joins a second | Stall seconds | Sum of the startup times | Longest startup |
|---|---|---|---|
| 1.5 s (d6e277a) | From 5 to over 280 | 315 to 1,138 s | 4.2 to 11.5 s |
| **4 s** | 0 | 373 to 518 s | 5.7 to 6.1 s |
| 8 s | 0 to 0.2 | 462 to 745 s | 8.6 to 9.9 s |

An audience that plays only parts does better with 8 s: 0 stall seconds in four runs, against 3.6 and 10.5 with 4 s. The wait was not tested with real players.

## Earlier evidence

I recorded the counters of about 35 surges on a shaper and 14 audiences without a shared limit, and replayed rules on them. The rules were therefore chosen on these records.
Fourteen more audiences without a limit then reached at most 1.7, where 2 means a queue.

| Rule | Verdict |
|---|---|
| 1.5 times the flows instead of twice | Audiences without a limit reached 1.48 |
| Bytes in flight double | They reached 3.2 |
| Compare with any tick of the last second | The start of a burst resembles the end of the previous one: 3.6 |
| The lowest round trip of all connections rises | The earliest sign of a long queue. Not built: one nearby viewer with a full line gives the same sign |
| Half of the bytes are retransmitted | Not built: it finds only short queues, and policed lines look the same |
| **Weight the flows by retransmissions and by the share of delayed connections** | In eight surges on the long queue, the demand at detection fell from 488 to 978 Mbit/s to 289 to 680 |
| **Ignore one low tick** | A loop that samples 10 ms late had restarted the comparison. The worst demand at detection fell from 1,423 to 948 Mbit/s |
| **Only near the peak rate, and not while the pacer explains the rate** | The old rule reached 2.8 at the start of a burst on an edge with room, and fired every second under paced parts |

At 1,000 joins a second the capacity is offered within six round trips, so the edge still admits up to half as many again as fit, and the newest step down.

## Results

[The manual](../../../docs/admission.md#measured) has the runs on c476367. Its CPU cases ran on slightly earlier commits. Each outage of 10 s cost 950 to 1,000 exempt stall seconds.
After the last change below, four surges of whole segments on a shaper stalled for 0, 0, 1.9 and 5.9 s, and four of parts for up to 1.2 s.
Four floods of 15,000 joins on one core stalled nobody, but had up to 3,816 step-downs, which I did not trace.

Joins for parts may now fill 68% instead of 60%. At a load of 48%, the reservations reach 62 to 68%, because a viewer who has left keeps one for 4 s, and segments exceed their declared rate.
Two of two runs had therefore given some viewers whole segments. With 68%, none of four did, and 18 overloads of a local link stalled nobody.

The promise check found that an edge measures a partition from its viewers as a link of 1 to 27 Mbit/s, and refused joins for two minutes after it. The measurement had aged only during bursts. It now ages with the clock.

## Open

- Most remaining stalls on a shaper are in runs that end above 87%. Such an edge is never late, so nobody steps down, but it has no room to refill the buffers.
- With parts, acknowledgements are seen in bursts, so a probe often goes unnoticed, and the send rate becomes unlimited for some seconds.
- In a unit test with a round trip of 190 ms, bytes in flight looked like a surplus, and the send rate did not follow a shaper that became faster. Demanding a rise of delay or loss too cured that, but the mean send rate on the
  long queue rose to 113%, so I did not keep it.

## Changes of tests

The proxy test starts all viewers at once again, and passed 8 of 8 runs. The tests of an edge with room now assert that its viewers start. For the slowest lines I had guessed 90%. One run of three had 269 of 300, and the limit is now half.

## A proxy stays unsolved

Nothing above helps behind a proxy, because the edge's TCP sees nothing there. I compared two audiences of 300 who join at once behind a proxy.

| Segments received, and stalls, after | 1 s | 2 s | 3 s | 4 s | 5 s |
|---|---|---|---|---|---|
| They share 370 Mbit/s | 63, 0 | 169, 8 | 322, 63 | 397, 88 | 647, 203 |
| Each has its own line of 1.23 Mbit/s | 30, 0 | 120, 0 | 319, 60 | 359, 60 | 677, 206 |

All have been admitted, and sent their first segment, before the first of them has received it. Until then the edge sees the same requests in both cases. It must refuse two thirds of the first audience, and must
neither refuse nor delay anybody of the second. No rule can do both. c15e4e7 chose the first, and this release the second. `max_bandwidth` supplies the missing fact, and then nobody stalls.

A gradual fill is not that hopeless, but I found no safe rule. The edge notices at 130%, when the earlier viewers are a whole segment behind.

| Earlier sign | Why it was not built |
|---|---|
| New viewers have become slow | So has an audience whose latest joins are on mobile lines, and a false limit would last ten minutes |
| The time from a segment's request to the next reload grows | It measures a transfer only in the simulated viewer. Real players reload on a timer, or beside the download |
| HTTP/2 PING after a segment | Exact, but only through a proxy that passes TLS on. It is the most promising next step |

Players that adapt suffer much less: 89 stall seconds instead of 1,027 in the surge, and 12 instead of 49 in the gradual fill (one run each).
