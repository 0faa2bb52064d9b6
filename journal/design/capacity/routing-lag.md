# Leaving a lagging edge, and returning

> An edge forwards its sessions from a lag of 1.5 segments. A throttled edge stalls no viewer of whole segments.

## Problem

With an edge's links at 20 kB/s, [the endurance test](../testing/endurance.md) had stalls of 2.4 s, and nine of [thirty promise runs](../testing/promise-sources.md#runs) missed a target.
The edge answered 503 at a lag of 2.5 segments, which a comment called "what a player's buffer just covers". That buffer covers 2. The overload margin
came on top, and for parts the time in a queued announcement was not counted.

## Options

| Option | Verdict |
|---|---|
| Isolate at 1.5 segments | Not built. A lone edge, or one in a slow failover of its parents, would fail viewers who have nowhere better. |
| Forward only after a direct check of the target | Not built. Each lagging edge would probe its whole zone. It reports no room for sessions instead, so two such edges do not exchange viewers. |
| Forward sessions from 1.5 segments, without the overload margin | **Chosen.** Without room elsewhere, nothing changes. |

A request for a preload hint cannot be redirected and gets 503. For caches and load balancers, the health checks fail if no stream is timely.

The endurance test with only edge faults, shorter cycles and more viewers of whole segments. The first row shared saturated CPUs with other tests, so it overstates the gain.

| Version | Viewers | Throttled edges | Stalls | Longest |
|---|---|---|---|---|
| Before | 72 | 10 | 167 | 3.1 s |
| After, three runs | 72, 150, 150 | 4 each | 0 | |

A paused edge then still stalled a few viewers for 1.02 s. That was the load generator: a random switch after a timeout replaced its 1 s probe by a second 2 s timeout.

## The promise check's targets

| Rule, seed | Traced cause | Change |
|---|---|---|
| `returns-to-zone`, 9003, 9016, 9023 | Every return doubled the delay of the next, also one that had worked, or that a timeout in an encoder outage ended | Only a return without playback counts |
| `parent-fault-delay` behind the CDN, 9018 | A failover of 0.6 s outlasted the blocking reload, and the cache kept the old playlist for 1 s: 1.61 s | The reload waits for a segment that a parent has announced |
| `edge-hang-delay` behind the CDN, 9018 | That longer wait ended just before the edge's isolation: 3.13 s | A lagging edge holds the reload and fails its health check |
| `no-spurious-failover`, 9023 | A regional's deadline was 1.7 s, so its edges left first. It had reconnected over a slow link, and live fetches give no new sample of the round trip | A watch measures it every second while it exceeds 10 ms |
| A second timeout after a partition with dropped packets | Probably the returning player's old connection, in TCP's backoff | Returns wait as long as the edge was down, at most 15 s |

**Open:** in both runs of 9023, a regional at 4 kB/s while an origin and a shield drained cost 1.03 and 1.09 s, against 1 s. In the first, scheduling delays had extended the deadline. The second is unexplained.

## Clocks were a wrong guess

On real machines with skewed clocks, 49 of 152 joins had left a zone that was below its configured limit. One machine of nodes and one of 200 TLS viewers, 60 s, no faults, one run each:

| Nodes' clocks | Bitrates | Joins that left their zone or were refused |
|---|---|---|
| 0, +90.137 and -300.061 s | Full | 230 of 346 |
| Equal | Full | 59 of 163 |
| 0, +90.137 and -300.061 s | A tenth | 0 of 120 |

At the full bitrates the edges measured that they were full at 18 to 46 viewers, with a configured limit of 86. The rule knows only that limit. The same would explain
the seven `reserve-full` answers in a split, which hides half of the edges from each router. They were not reproduced.

## A cut-off zone

[The assumed deficit](routing-sessions.md#a-real-partition) ended 10 s after it first blocked a join, because silence may also mean that the other zones are down. A load balancer's
health checks inside the partition started that timeout. Live media separates the two cases, since its path from an origin would carry the reports, so the timeout is gone.

The costs: a network that was full when both origins failed admits nobody until one returns, and has nothing new to play meanwhile. A side with its own origin and
publisher, or with two zones, gives its departed viewers' room to joins. Those viewers then stay where they are.

### A regression

After these changes the long `CutOff` test failed 4 of 6 runs, and `e6f3676` passed 5 of 5. After the second cut, viewers of healthy zones moved into the zone that had just
returned, and waiting clients took their room. Its reports and checks evidently still showed their edges as down. Which change exposed that is unknown; the delayed returns shift the second cut.
An edge that has lost both media and reports now steers nobody to itself until its reports are current. The test then passed 6 of 6 runs.

## Calls between edges

They skipped verification, because only viewers need to trust an edge's certificate. A host on the path could therefore answer a check, or replay a hold.

| Option | Verdict |
|---|---|
| The system's roots | Fails for every private certificate. |
| The peer port | Does not show that the viewer port completes handshakes. |
| A special server name selects the cluster's certificate | Fails behind a proxy that routes by that name. |
| An ALPN entry selects it, and a proxy's certificate needs the system's roots | **Chosen.** |

Over plain HTTP, the calls are as exposed as viewers' sessions.

## Open misses of the long tests

On 6 cores:

| Test | Result |
|---|---|
| `InTurn/OneZone` | One hang in the first of two runs cost 3.07 s, against 3 s. Not traced, and twelve hangs aimed at a burst cost at most 2.25 s. A failure now logs the slowest session |
| `PerTier` | 3 of 26 cases missed their target: `killed/cut_through` 323 ms, `paused/before_repair` 1.28 s and `sends_slowly/together` 1.02 s. The published figures are from 8 cores, and `e6f3676` was not run on these |
