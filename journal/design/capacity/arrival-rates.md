# Routing by arrival rates

> Joins, moves and returns each take a share of their target's arrival rate. That replaced six rules, but not their lines. Most of the gain in stability is admission's.

This supersedes the rules for late edges in [routing-by-zone](routing-by-zone.md) and [slow-edge](slow-edge.md). The figures are from the [fleet simulation](fleet-simulation.md) unless they say otherwise.

**Problem.** A handshake costs as much as 4 s of a phone's playback, and nothing priced it. Joins filled a zone at any rate. Returns and rebalancing had a constant of 48 a second, for an edge of any size.
The excess of a late edge had no bound, but four rules for when not to move it.

## Dividing a rate among senders

An edge reports the arrivals a second that its spare budget pays for. The difficulty is that a sender does not know how many others send.

| Option | Verdict |
|---|---|
| The target enforces its rate | Not built. It has paid for the handshake by then, and a redirect adds another |
| Each of N edges gets 1/N | Not built. One late edge among 1,000 could move one edge's rate in all, and four entry edges would send most joins to far zones |
| A controller on each zone's growth | Not built. A burst of moves ends before its first feedback |
| The reports carry each edge's routed joins | Tried in [routing-joins](routing-joins.md). A flood of requests then diverts everybody's joins |
| Each sender estimates the number of senders. **Chosen** | See the next table |

| Arrival | Senders | Bound |
|---|---|---|
| Join | The growth of the network's audience, divided by this edge's own joins | The zone's rate |
| Excess, or a required move | This edge, the slow ones, and those that began to drain after it | Each target's rate and room |
| Return | All edges outside the zone | The same |

One counter for each target covers the last 250 to 500 ms. One function then chooses a target by penalties, in place of nested lists of filters.
A return by content steering is not counted: its target answers the steering request, so that handshake is paid already.

## What each change gains alone

Each row turns one change off, with the same admission. The columns are means over 40 random scenarios, which use 58% of their capacity in every row, and one surge of 200,000 joins at 30 edges.

| Without | Stall seconds per viewer | Moves per viewer | Closed connections per viewer | Surge: handshakes, startup p99 |
|---|---|---|---|---|
| Nothing | 0.123 | 0.24 | 0.47 | 409,000, 1.35 s |
| The rate for sessions | 0.178 | 0.28 | 0.45 | The same |
| The rate for joins, and so the next row too | 0.142 | 0.23 | 1.11 | 409,175, 1.39 s |
| 503 when the whole network is above its rate | 0.156 | 0.24 | 0.93 | The same |
| The margin before a second redirect of a join | 0.112 | 0.24 | 0.44 | 461,625, 1.54 s |

The differences in stalls come from a few scenarios, so 0.01 is noise. **We expected more from the rate for joins.** Zones that share their load pass joins on before the rate does.
With the new routing and the old admission, a slow edge still evacuated: 11,280 viewers became 300.

**Drains.** Edges that drain together learn of each other after their first redirects. A quarter of 100 edges drained under phones at 45% of the capacity.

| Option | Stalls |
|---|---|
| All sessions at once, within each target's rate | 4,960 |
| Assume 4 or 9 senders | 160 and 80, with 13 and 20% more moves |
| Spread the sessions over 5 s by their key. **Chosen** | 0 |

**The last slots.** With 57,044 joins for 57,200 slots, the test allows no refusal. Over 12 seeds, one join was refused in 1 of 24 runs of the release, 5 with merged reports, and 7 with the new choice.

| Rule for a join that has met a full edge; 20 runs | Fourth redirects | Refused |
|---|---|---|
| Wait 625 ms | 315 | 4 |
| Prefer the own zone, whose loads are exact | 187 | 10 |
| Prefer zones with four slots for each edge | 318 | 3 |
| Wait up to 375 ms longer, at random. **Chosen,** with 300 ms | 85 | 0 |

We had expected better information to help. But joins that one report has misled wake together, and the next report misleads them together.

**Few open edges.** We deleted the rule that a zone with few open edges passes joins on, because only open edges count in its rate. With 1,500 edges and 5% more joins than fit, one edge then got 4,700 joins a second.
A full network stops growing, so every entry edge took itself for the only sender. The rule is back, and a join that no zone can pay for waits up to 950 ms. Two seeds gave 245 and 1,541, where the old policy had 585 in one run.

## What went

| Rule | Now |
|---|---|
| Rebalancing from an edge that had lost capacity, and `BusyRange` | An edge moves only its excess. Zones compare their utilization |
| A late edge held its reloads 0.5 s for newer reports, and 1.6 s if a fifth of the edges on several machines were slow | It moves at once, unless most edges are slow |
| The reserve was open only to the zone's only slow edge | The slow edges divide each target's room |
| Budgets of returns for each zone and edge | The shared counter |
| The nearest zones kept the reserve for a lone edge | The whole network does |
| An edge was slow for 30 s after it was late | 5 s |

**Wrong guess:** we first dropped that last rule entirely. On real processes, when all ten links lost 70%, 57 of 504 viewers moved, above the test's limit of a tenth. About 40 left before any report, and the rest went to edges that had just stepped down.
When all CPUs lost 60%, some viewers moved twice.
With the 5 s, 41 and 44 of 504 moved when the links slowed down.

**The case of all CPUs was a regression, and failed** in `TestViewersAreNotPassedAroundWhenAllEdgesSlowDown`, which allows a tenth of the viewers to move once. Nine of its edges share one core, so each is on time while another is late.
Each row is one run, and adds its rule to those above. Admission changed between them.

| Rule | Moved | Most moves of a viewer | Stalls |
|---|---|---|---|
| `cf66230` | 3% | 1 | 33 |
| No rule for a common slowdown | 6% | 2 | 195 |
| Slow for 5 s after lateness | 7% | 3 | 334 |
| No second move while over a quarter of the other edges are slow | 11% | 2 | 134 |
| No move while over half are | 5% | 2 | 81 |

[N471](../../bugs/capacity/n471-moves-before-the-reports.md) has since restored the wait for reports.

## Two slow edges, on real processes

Two of five one-core edges lost 65% of their CPU for 3 s, under 9,000 viewers at about 45% of their CPU. The runs alternated.

| | Stalls | Moved | Stepped down |
|---|---|---|---|
| `cf66230` | 0, 3 and 57 | 206, 1,955 and 1,912; the first run refused 660 viewers for good | 0 |
| With the new admission and routing | 0, 0 and 0 | 223, 1,543 and 332 | 0, 757 and 0 |

The largest run's three targets got 488, 520 and 535 sessions, where the old choice gave them 250, 976 and 674.

## Size

The aim was clearly less code, and **it is a miss.** The policy's files in `internal/routing`, without the reports' transport, the locator, the IDs and `Via`, had 1,419 lines and have 1,511.
The deleted rules paid for the rates, the drain's schedule and the estimates for edges outside the sample. Returns, placements, isolation and the reserve of unequal edges are a third of the lines, and each has a test from a real failure.
