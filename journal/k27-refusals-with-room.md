# K27: some joins are refused although there is room

**Open.** It showed when two loosened tests were restored. The refused viewers get `Retry-After`.

- In a simulated network that is offered exactly its room, 12 of 57,200 joins use up their redirects while other edges have a free slot. No edge holds a slot for a redirected viewer, for the reasons
  in [routing-by-zone](routing-by-zone.md). `TestSimulatedSurgeFillsEachZoneBeforeTheNext` in `internal/routing` shows it.
- 300 viewers on lines of 5 Mbit/s who join at 250 a second can outrun the [evidence of room](k17-surge-behind-proxy.md). One run had 13 refusals. The long test `TestEdgeLimitsNobodyForTheirOwnSlowLines` shows it,
  and again checks that 90% start.

No fix was tried. Admitting without knowing is what stalled watching viewers.
