# Moving a session any number of times

## Problem

A player knows two edges for its whole life, and most players request the listed URL again after every redirect. Both edges were in
one zone, a full backup refused the session, and a restarted edge filled with joins.

## Model

The two listed edges are entry points in different zones. Either serves the session or forwards it, and remembers the target, so that
each reload reaches the same edge. The URL lists the edges that a request has passed, which ends mutual redirects.

| Decision | Alternative | Reason |
|---|---|---|
| Two listed edges | A third in the same zone | A silent zone would cost two timeouts. |
| A drain redirects to a third edge | To the backup, as before | A player that keeps the URL would have one edge twice. |
| The zone that the player has just left comes last | First, as the nearest | A crash moves players within milliseconds, and is reported after 1 s. |
| A return ends when the player repeats a request | Always redirect | A viewer with no path to its zone would be sent there for ever. |
| Steered players return by steering | By redirect | video.js keeps fetching segments from the old host. |

## A lost zone at full size

The process test passed at once, because a configured limit has twice the reserve it needs. The simulation has a reserve of exactly one zone,
edges at 99% of their limit, and 115,830 sessions that arrive within 250 ms.

| Backups and forwarding | Refused | Slowest move |
|---|---|---|
| Nearest zones; forward to the nearest edge with room | 87,570 | |
| After a second full edge, any other zone; the last hops wait for newer figures | 1,595 | 1.32 s |
| Also draw by room | 7 | 1.32 s |
| Draw by the square of the room; also reopen visited zones on the last hop | 11; 24 | 1.32 s |
| Backups in all other zones. **Chosen** for `reserve: zone`, with the third row for the rest | 0 | No redirect |

In the first row, every session used its four redirects within the backup's zone, whose edges had all filled since their last report.

## Not solved

After a return by redirect, a player's other listed edge is in the zone that it plays from. If that zone hangs again, it needs two
timeouts, which took 3.2 and 3.5 s in the promise check. Returning to the listed edge itself would extend that to the hang of one edge.
More listed edges only move the problem to the last one, because players take them in a cycle.
