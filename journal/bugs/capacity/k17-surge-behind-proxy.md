# K17: a surge behind a proxy stalled watching viewers

**Partly fixed.** [proven-rate](../../design/capacity/proven-rate.md) has since replaced the rules below, and `TestProbeOfMixedPlayersBehindASmallProxyStallsNobody` shows the open part. It comes from [hidden-bottlenecks](../../design/capacity/hidden-bottlenecks.md) and [traffic-shaper](../../design/capacity/traffic-shaper.md). An independent tester, a model, repeated it: 140 viewers joined through
HAProxy at 100 Mbit/s, none was refused, and the 10 earlier viewers stalled for 12 to 20 s.

**Cause.** An edge without a measurement assumed that it had no limit. Behind a proxy, the first measurement was that of viewers who had already fallen behind.

**Fix.** A join needs evidence of room, waits up to 3 s for it, and is otherwise refused.

- A player's next request shows that it has the previous segment. The bytes that were sent and received within one period prove a rate, and joins may fill 73% of it.
- Beyond that, the joins whose effect is not known yet may add a quarter of the demand, counted at the highest rendition. Slow audiences therefore grow too.
- When downloads take over half of a segment, and either lines have become twice as slow or the proven rate has stopped growing, that rate is the limit for joins and switches.
  Every 10 s the edge checks that the fast lines run at the common rate. If not, the audience may grow by a fifth.

| A proxy for 100 viewers, 300 offered, real processes, one run each | Admitted | Stalls | Capacity used |
|---|---|---|---|
| At once, honouring `Retry-After` | 73 | 0 | 74% |
| Retrying without a pause | 76 | 0 | 74% |
| Switching to the highest rendition | 74 | 0 | 81% |
| 5 joins a second | 73 | 0 | 73% |
| **Polling** | 140 | **215** | 72% |

The tester's case now stalls nobody.

Players that poll, or that reload beside their download as hls.js does, show the end of a download only once it outlasts its segment. Most real players are of these kinds.
With them the edge still reached 1.1 to 1.4 times the proxy's capacity, until it got [probes](#probes).

| Tried for them, in the simulation | Result |
|---|---|
| Compare the startup downloads of new viewers with the earlier viewers' lines | Fewer stalls in a surge, and no fewer in a gradual fill. It kept some audiences on lossy or distant lines out of an empty edge for over 400 s |
| Step down as soon as downloads outlast their segments | Stalls remained in nearly every run, and one audience was kept out |
| Grow by 15% instead of 25% | Stalls remained, and admission took half as long again |

An HTTP/2 PING after each segment would be exact, but only through a proxy that passes TLS on. It was not built.

**A fault of the first version.** A small audience now lasts longer, and of a few lossy lines most are often slow at once. The older rule took that for a full proxy in 23 of 40 simulated audiences, and kept to it
for ten minutes. It now allows for the sampling error, and none of those 40 is limited. An audience that was on time until recently keeps the earlier threshold,
because `TestLateViewersLeaveAnEdgeWhoseLinkDegrades` failed once with the higher one.

**Cost,** on a cold edge with ample room and no configured limit, in the simulation. Before, nobody was refused. `max_viewers` or `max_bandwidth` counts as evidence, and removes the wait.

| Audience | Refused at first | All admitted after |
|---|---|---|
| 1,300 households at 1,000 a second, without a proxy | 0 | Startup p99 within 1.5 s |
| The same behind a proxy | About 1,000 | 18 s |
| 1,000 that poll or reload beside the download, behind a proxy | About 950 | 39 to 44 s |
| 1,000 on lines of 1.5 Mbit/s at 50 a second, behind a proxy | About 980 | 140 s |

These segments last 1 s. The times grow with the segment duration.

**Tests.** `TestOverloadOfAProxyStallsNobody` in `internal/session` replaces the test that allowed 30 s of stalls, and passed with 20 seeds. `TestProxyWithRoomAdmitsEveryViewerWhoRetries` replaces the three
cases that allowed no refusal behind a proxy, because a refusal now ranks below a stall. `TestJoinWaitsForEvidenceOfRoom` is in `internal/delivery`.
The long tests `TestSurgeBehindAProxyWithoutALimitStallsNobody` and `TestEdgeFindsTheLimitOfAProxyThatFillsGradually` again allow no stall at all.

**Behind a traffic shaper,** four surges of three times the capacity at 1,000 joins a second stepped nobody down. Two had stalls, of 0.2 and 0.4 s in all, as had one of two on the machine's own link (0.1 s).
The machine was shared, and these were not traced.

## Probes

Evenly spread polls leave a link without a queue until it is full, so no passive rule can warn in time. The edge now [creates a burst](../../../docs/admission.md#behind-a-proxy) by delaying one playlist of each viewer.
It delays the playlist and not the segment, which would lower the player's estimate of its bandwidth. From each timed download it computes what a fair link carried meanwhile, and takes the median.
In the traces of a simulated proxy for 200 viewers, that was mostly within 10% of the capacity.

| Attempt, in the simulation | Result |
|---|---|
| The burst's mean duration as the utilization | Right for blocking reloads. Only a part of the polls is in the burst, so they still reached 1.4 |
| Growth by 15% after every burst that slowed nobody | Polling audiences crept up to 1.2 in several steps |
| No growth until the burst's rate has risen | The noise of a dozen downloads kept some audiences at 6% of the capacity |
| **No such growth once a burst of 12 downloads has shown 1.6 times the demand** | Chosen |

With real processes, the polling case of the first table admitted 68 of 300 without a stall, at 70% of the capacity. The other cases had no stall either, at 73 to 77%, in one run each.
A sweep of 432 simulated overloads covered six mixes of players, four kinds of lines, proxies for 30 and 200 viewers, and 1.4 to 1,000 joins a second. The constants were chosen on it.
Audiences of blocking reloads stayed below 90% of the capacity. Of the 216 runs on the larger proxy, one exceeded its capacity.

**Cost.** A probed segment arrives up to 0.75 durations later. On the full proxy, the p99 delay was 1.6 to 1.7 s in three of five runs, and 0.9 s in the others. An edge with room admitted 300 simulated households as fast as before.
On lossy lines of 8 Mbit/s it needed 60 to 150 s instead of about 60.

**Tests.** `TestOverloadOfAProxyStallsNoPlayerThatReloadsIndependently` in `internal/session` now allows no stall and no step-down, nor does the polling case of `TestSurgeBehindAProxyWithoutALimitStallsNobody`.
`TestProbeDelaysOnePlaylistOfANearbyViewer` is in `internal/delivery`. 
## A few dozen players that poll

**Cause.** A burst that slowed nobody let the audience grow by a fifth, so that slow lines grow too. With a dozen timed downloads, a full proxy rarely counted as contended. In the traced run the demand
rose to 1.27 times the capacity, although no burst had shown more than the capacity.

**Fix.** If most viewers' own lines have carried three times their rendition, that growth ends at 80% of the highest rate that a burst has shown.

The first two columns cover 360 simulated overloads of proxies for 24 to 50 viewers, who all poll or are mixed. The last covers 120 audiences of 150 on a proxy with room. The constants were chosen on these runs.

| Rule | Runs with stalls | Stalled viewers | Audiences not admitted after 400 s |
|---|---|---|---|
| Before | 26 | 208 | 1 |
| A limit of 85% once any burst has shown 1.4 times the demand | 13 | 71 | 4 |
| **80% on fast lines** | 10 | 17 | 1 |
| The same for lines of 2.5 times, and no new peak from a burst with under six timed downloads | 8 | 13 | 1 |

The last rule gained too little for a second condition.

## Viewers of parts

**Cause.** Their downloads were never timed, so the audience grew until it fell behind. With real processes behind a proxy for 40 or 60 viewers, 180 viewers of parts had 17 to 135 stalls, in all three runs.

**Fix.** Each part reaches all viewers at once, like a probe's burst, and the request for the next preload hint shows when its download ended. The edge sums those times over a segment, and applies its rule for long downloads.
Seven of eight surges and the one gradual fill then had no stall, and used 74 to 79% of the capacity. The failed surge shared two cores with two other runs.

A first version counted every download of over half of a part's duration. Behind a proxy with room and 80 ms of delay, it admitted 40 of 180 viewers in 36 s. A download must now also be slower than the viewer's own fastest.

**Cost.** That audience had 170 viewers after 36 s, where it was complete after 28 s before.

**Open.** hls.js requests no preload hints, and a probe cannot delay its parts. Admitting only what is proven would give it whole segments behind every proxy without a limit, and on loopback, so that was not done.
A burst of a few downloads can still overstate a small proxy, as in the table. Only `segrelay load` was run against a proxy with parts.

**Tests.** `TestOverloadOfASmallProxyStallsNoPlayerThatPolls` and `TestPreloadHintsShowAProxyThatFillsUp` in `internal/session`.
