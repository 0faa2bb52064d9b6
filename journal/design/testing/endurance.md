# One hour of churn and faults

> Compare quarters' medians, on processes that are never restarted. Flat through an hour with 120 faults; the latest hour passed with polling viewers and every stall asserted.

**Problem.** Short tests cannot show a slow leak or a latency that grows with each fault.

## Method

`test/endurance` runs 2 + 2 + 2 + 3 nodes and a standby pair of publishers on about 1.2 cores. Two ffmpeg processes send one stream by RTMP and SRT,
and another by HLS push. 24 simulated viewers play parts and 24 whole segments, over TLS and HTTP/2, in sessions of 15 s on average. Two segrelay players
run in Chromium throughout. Every 30 s one seeded fault lasts 1 to 8 s, and each series is sampled just before the next.

| Question | Choice | Reason |
|---|---|---|
| Which nodes are killed | One per tier. The others, which are measured, are paused, cut off or throttled | A restart hides a leak |
| What is flat | The last quarter's median against the second's, within a tolerance per quantity | Caches fill in the first quarter, and single samples are up to 4.6 times the median |
| Warm-up | Each publisher is the writer for one window first | Without it, a 6-minute run reported a spool that filled at a late takeover as a leak: 4.8 to 7.7 MiB |
| Planted faults | 100 open connections per sample on a real node; synthetic drift and steps | Memory, heap, descriptors and goroutines are all reported |

ffmpeg's segments carry no upload time, so the simulated viewers' delay starts at the first listing. The players' latency starts at the program date-time,
and so covers the tree.

## The hour, at c9456e5

120 faults and 11,819 sessions, on ten cores shared with other work. Medians of the second and the last quarter:

| | Resident MiB | Descriptors | Goroutines |
|---|---|---|---|
| publisher-1 | 62.7, 62.8 | 19, 19 | 34, 34 |
| origin-1 | 43.2, 43.6 | 28, 29 | 62, 63 |
| shield-1 | 40.5, 41.1 | 22, 22 | 49, 49 |
| regional-1 | 40.2, 40.9 | 21, 21 | 49, 49 |
| edge-1 | 43.0, 42.7 | 36, 34 | 38, 38 |

| | Player's latency | Median delay | Worst delay | Simulated viewers' stalls |
|---|---|---|---|---|
| Parts | 0.67, 0.68 s | 1, 1 ms | 3.0 s | 925 |
| Whole segments | 3.57, 3.53 s | 6, 6 ms | 3.8 s | 51 |

Every series was flat and P1 to P5 held, but **the test failed.** The load generator counts each stall outside a failover against P6, and 10 of the 51 were such.
All 51 fell in cycles that paused, throttled or cut off an edge, whose viewers may stall once for 1 s. The test now applies that target to each cycle. It thereby
allows those 10, and no longer accepts a stall at a failover after any other fault, or a longer one.

Twice the player of parts was still 3.1 s behind 23 s after a parent's fault had ended. The cause was [a defect of hls.js](../players/latency-recovery.md#the-freezes-of-the-endurance-test), unrelated to that fault.

## Thirty minutes, at 9fffe96

The same seed, with failover deadlines per part and the check per cycle. Every series was flat and P1 to P5 held. The players' latencies were 0.70 and 0.66 s
with parts, and 3.52 and 3.56 s without.

**The test failed on one of 60 faults,** which [is fixed](../capacity/routing-lag.md). With an edge's links to its parents at 20 kB/s for 5.2 s, its 8 viewers of whole segments stalled
once each: 219 ms at the median, and 2.4 s at worst. The player of parts was 3.2 s behind in one sample, after a regional's crash.

## Every fault, after that fix

Seeds 1 to 4 each passed all 35 faults (`-duration 1050s`), two at a time on 4 cores. In seeds 3 and 4, viewers of parts started at `PART-HOLD-BACK`, and no parent's fault or edge's restart was allowed to stall them.
**They miss the target of one stall of 1 s** on an edge that is cut off (1.7 s) or throttled (repeated stalls of up to 1.3 s), which the test only logs.

With a tenth of 150 viewers polling, two stalled for up to 0.25 s in each of two takeovers. The load generator cannot recognize a takeover in ffmpeg's media, so none polls.

## The hour, at a693393

The test passed all 120 faults on 4 cores. Medians of the second and the last quarter:

| | Resident MiB | Descriptors | Goroutines |
|---|---|---|---|
| publisher-1 | 62.0, 61.7 | 19, 19 | 42, 43 |
| origin-1 | 42.8, 43.7 | 27, 29 | 64, 66 |
| shield-1 | 41.1, 41.6 | 21, 22 | 47, 49 |
| regional-1 | 41.5, 42.1 | 21, 21 | 49, 49 |
| edge-1 | 45.0, 45.1 | 37, 36 | 38, 38 |

The players' latencies were 0.68 and 0.72 s with parts, and 3.55 and 3.61 s without. The player of parts was never sampled above 1.03 s, so its 3.1 s did not recur.
In 23 cycles, simulated viewers of parts had stalls that the test only logs: up to 1.5 s on a cut-off or throttled edge, and up to 1.2 s at a takeover.

## With polling viewers, and every stall asserted

| Commit | Faults | Result |
|---|---|---|
| `83c6f05` | 12 of edges | **Failed** all three throttled edges: viewers of parts stalled repeatedly, for up to 0.88 s. `9272f80` forwards them sooner |
| `0987b5b` | 20 of edges and publishers | **Failed** one of four cut-off edges: viewers of parts stalled for 1.01 s, and four of whole segments for up to 51 ms |
| `4fcf5fa` | 12 cut-off edges | Passed |
| `68a1907` | The hour, 120 faults, seed 7 | **Failed** one fault: a viewer of whole segments stalled for 8 ms on a cut-off edge. Open |

A cut-off edge answered 503 after 2 s, which is all the buffer that such a viewer may have. `4fcf5fa` shortens that to 1.75 s. A timeout of 1.5 s was not tried: it would leave
250 ms to connect to a third parent after two have become silent. The record does not show whether the viewer who stalled in the hour was polling, which can add 0.5 s.

The hour ran on nine cores shared with other work, and had 11,813 sessions. Every series was flat, and P1 to P6 held. Viewers of parts stalled 44 times for 25.4 s in all, each once on a cut-off edge.
No simulated viewer stalled at a takeover or at a parent's fault. Resident MiB in the second and the last quarter:

| publisher-1 | origin-1 | shield-1 | regional-1 | edge-1 |
|---|---|---|---|---|
| 64.7, 66.1 | 45.6, 46.7 | 42.6, 43.4 | 42.6, 43.2 | 53.3, 55.6 |

The test does not assert two further observations. The segrelay player stalled nine times with parts and twice without. With parts, the latency that it reports fell from 0.67 to 0.35 s over the hour,
where it had stayed near 0.7 s before. The stream's dates probably advance at each takeover, which was not traced.

## A polling viewer on a cut-off edge

The hour's record does not identify the viewer who stalled for 8 ms, so this cause comes from the code. A polling viewer reloads every 0.5 s while the playlist does not change, and
its buffer ends exactly at one of its own polls: 2 s after the one that should have found the next segment. If the cut comes just before a segment, the poll at 1.5 s can still get
a stale playlist, because isolation begins at 1.75 s. The next poll gets 503 with an empty buffer, and the stall is the time of the failover.

| Option | Verdict |
|---|---|
| Isolate after 1.4 s | Not built. It leaves 150 ms to reach a third parent |
| Forward the sessions after 1.25 s | Not built. A cut-off zone would pass its viewers among its own edges |
| Hold playlist requests once no parent has been heard for 1.25 s (`c476367`) | **Chosen.** Every viewer gets the 503 after 1.75 to 1.8 s, which leaves at least 0.2 s. It needs no new constant |

A copy of the test with 600 viewers, who all polled, cut an edge off eight times for 3 s. On `d6e277a` two viewers stalled in the same cut, and the one that we looked at did so for 4.6 ms. On `c476367` none did. Each ran once.

## The hour, at c476367

**The test passed all 120 faults** with seed 7, which had failed before, with polling viewers and every stall asserted. It had its own 8-core virtual machine with 4% of steal time, and 11,833 sessions.
Every series was flat, and P1 to P6 held. No simulated viewer of whole segments stalled. Viewers of parts stalled 45 times for 28.3 s in all, each once and for at most 1 s, in six partitions of an edge.
Resident MiB in the second and the last quarter:

| publisher-1 | origin-1 | shield-1 | regional-1 | edge-1 |
|---|---|---|---|---|
| 66.5, 67.0 | 45.9, 46.8 | 43.2, 43.8 | 43.2, 44.1 | 53.1, 53.7 |

Both observations that the test does not assert remain. The segrelay player stalled 9 times with parts and 5 times without, mostly in faults of an edge.
Its reported latency with parts fell from 0.62 to 0.18 s, which is less than `PART-HOLD-BACK` and so cannot be true. It fell in two steps of about 0.25 s, each in a cycle that killed the RTMP encoder.
The stream's dates therefore probably move ahead at such a takeover. That is open.
