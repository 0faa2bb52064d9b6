# How an edge learns the other edges' room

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
