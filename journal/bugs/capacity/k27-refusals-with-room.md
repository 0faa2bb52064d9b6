# K27: some joins are refused although there is room

**Open.** It showed when two loosened tests were restored. The refused viewers get `Retry-After`.

- In a simulated network that is offered exactly its room, 12 of 57,200 joins use up their redirects while other edges have a free slot. No edge holds a slot for a redirected viewer, for the reasons
  in [routing-by-zone](../../design/capacity/routing-by-zone.md). `TestSimulatedSurgeFillsEachZoneBeforeTheNext` in `internal/routing` shows it.
- 300 viewers on lines of 5 Mbit/s who join at 250 a second can outrun the [evidence of room](k17-surge-behind-proxy.md). Two runs had 13 and 18 refusals. The long test `TestEdgeLimitsNobodyForTheirOwnSlowLines` shows it.
  That test is not restored: it excuses refusals of up to a tenth of the viewers, each once. It requires that all are admitted, and that 90% of those on lines of 1 Mbit/s or more start.
  Its original 90% of all viewers was wrong for the slowest lines: 47 of 300 had no segment after 25 s, in a run without a refusal, all on lines of at most 1.01 Mbit/s.
- Behind a proxy, a cold edge with room at first refuses 500 to 1,100 of a surge of 1,000 to 1,300. The three proxy cases of `TestColdEdgeWithRoomRefusesNobody` in `internal/session` show it.

**No fix is possible for the surges.** Until viewers have loaded it, a narrow path gives the edge the same measurements as a wide one. Whatever admits the whole surge on the wide path therefore stalls viewers on the narrow one,
and a stall ranks above a refusal. A longer wait would exceed the players' timeouts, and a configured limit removes the refusals.

The requirements allow it: an edge that cannot tell whether it has room may refuse a join with `Retry-After`, if it admits those who retry. `TestProxyWithRoomAdmitsEveryViewerWhoRetries` checks that.
One cause of such refusals was no lack of evidence but [a wrong measurement](n198-wait-timed-as-download.md), and is fixed.

With [arrival rates](../../design/capacity/arrival-rates.md) and merged reports, an exact fit refuses 1 to 11 joins over 12 seeds, against 3 to 12 before. At 99.9%, one join is refused in 3 of 24 runs, against 1.
On 900 edges with 400 single free slots, one of 200 joins is refused in three of six seeds.

**Attempts for the last 0.1%.** Each ran in the simulation with three seeds, and neither was kept.

| Attempt | Refused of 57,200 | Slowest join |
|---|---|---|
| None | 12, 5 and 3 | 2.3 s |
| A random wait of up to 2.5 s before the last redirect | 3, 5 and 3 | 4.1 s, above the 3 s in which an edge answers |
| A fifth redirect | 3, 1 and 2 | 3.2 s |

Several joins choose the same free slot from reports that are half a second old, so every bounded number of redirects leaves some of them over, and some clients follow only five.
The full edge could admit such a join into its reserve, but it cannot tell from those reports that the room elsewhere still exists. That would risk viewers from a failed edge, who rank above a join.
What remains is to hold a slot at the target before the redirect. [That was removed](../../design/capacity/routing-by-zone.md) because it caused wrong refusals of its own, and was not built again. It is not shown to be impossible.
