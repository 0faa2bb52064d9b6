# How an edge learns the other edges' room

> Versioned load records travel through the tree. Every edge knows of a silent zone after 1.0 s (simulated). Its digests are **superseded** by routing-by-zone.

## Problem

An edge knew only the edges that watched one of its two parents. `/join` answered 503 beside an empty zone, and any change of
watches, such as the extra one during an encoder outage, changed where joins went.

## Options

| Option | Verdict |
|---|---|
| One sum per zone | Small, but a backup, a forwarded session and steering each need the health of one particular edge in another zone. |
| Every edge in every message | 18 kB per message at 900 edges. |
| Absence from the list means down | A restarted origin would declare the whole network down. |
| Versioned records, merged in any order, in bounded messages | **Chosen.** Without the origins, records merely stop changing. |

The node above a silent edge writes a "down" record with a version 500 ms above the last one. That beats a last report that took
another path, and loses to any report of an edge that still runs. An edge that sees a higher version of itself continues above it.

## Measurements

All are from `internal/routing/simulation_test.go`: the real tables and routers on 974 nodes, 20,000 joins a second.

| Exchange | Joins with more than one redirect | Most joins a second at an edge |
|---|---|---|
| All tiers send on the same 250 ms tick, so six hops take 1.5 s | 118,146 | 1,530 |
| Each tier sends 40 ms after the previous one | 26,088 | 847 |
| The same, with only the loads that changed by 2%, plus 16 | 27,065 and 40,591 | 1,100 and 1,209 |

The last row was meant to cut the constant 25,600 bytes a second per edge, before base64. It failed the test's limits, so a digest
is now either full, while loads or health change, or has 16 records: 2,560 bytes a second. Every edge knows of a silent zone after 1.0 s.

## Mistakes

- A failed edge's deficit left the zone's sum at once, but its viewers reach other edges only after their timeout. Waiting clients
  took 25 slots in those 2 s. The deficit now lasts 3 s, and they took none.
- A restarted zone admitted waiting clients before its first digest, and 15 of 40 displaced viewers could not return (one run in
  three). Joins now wait up to 1.5 s for the first reports; 10 of 10 runs passed.
- An edge with fewer than ten viewers reports unlimited room, which would cancel every deficit. It assumes the others' mean limit.

The old directory had 249 lines. The package that replaces it has 1269.

## A crash is reported at once

video.js leaves a crashed edge only when steering tells it to, and steering waited for the 1 s of silence. One run took 2.11 s against the
limit of 2 s. A parent now declares its child down when that child's watch closes. An edge that only changed its parent is healthy again with its next reports.

## Watch traffic

After routing, a watch carried two to three times the bytes of fcbe817. We expected the loads to be most of it. A dump of the lines showed that a parent sent each edge the
whole stream's catalog entry, about 600 bytes, more than once a second, and that summaries and loads repeat almost every byte of the previous report.

| Option | Verdict |
|---|---|
| A short record for an unchanged load | Helps only the loads, and a lost message would leave a wrong load under a new version. |
| gzip in both directions | A parent would need a compressor for each watcher, and could no longer encode an update once. |
| gzip upwards, where a node has two watches; differences of the catalog's numbers downwards | **Chosen.** |

2 + 3 + 6 + 90 nodes, which have the reference tree's fan-out at the regionals; four renditions, two viewers per edge, three alternating runs of 15 s on shared cores.
`segrelay_peer_watch_bytes_total` in kB/s per node:

| | Origin | Shield | Regional |
|---|---|---|---|
| fcbe817 | 38.8, 38.0, 37.8 | 16.6, 15.8, 14.8 | 55.5, 49.3, 46.1 |
| Before | 105.7, 101.0, 102.4 | 45.9, 44.1, 44.0 | 108.4, 92.7, 86.7 |
| After | 14.5, 14.2, 14.0 | 8.6, 8.1, 8.2 | 39.2, 34.2, 36.5 |

The two changes were not measured separately. They cost 1 to 3 MB per node below the origins, and no CPU time that these runs could resolve. While loads change, digests are still full.
