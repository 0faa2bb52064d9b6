# Moving a session any number of times

> Two listed edges, each of which serves or forwards. A lost zone's 115,830 sessions all fit (simulated); a hang costs one timeout.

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
| A return ends when the player asks again | Always redirect | A viewer with no path to its zone would be sent there for ever. |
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

## Two timeouts after a return

Six of twenty promise runs had a delay of 3.2 to 4.6 s when a zone hung. Two runs of four zone hangs each reproduced it three times, and never in the first
hang. Each of the 50 late viewers that we traced had returned by redirect to a third edge of its zone. That edge timed out, and then its listed neighbour.
Forwards had the same fault when the alternate's zone was the nearest, and a second move forgot which listed edge the player had selected.

| Option | Verdict |
|---|---|
| More listed edges | Players take them in a cycle, so the last one has the same problem. |
| Return by an error status, so that the player takes its other edge | Exact, but a healthy edge would refuse a watching viewer, and a player may still be penalizing the other edge. |
| Return only by steering | Exact, but other players would occupy another zone's reserve for good. |
| No return for browser scripts | Tried. The load generator has a browser's `User-Agent`, so none of its viewers without steering returned. |
| One redirect, to the listed edge itself. A player that comes back stays | **Chosen.** |

A player that keeps the target is then on a listed edge, and skips that host when it fails. The promise check's player already did, and the load generator now does.
A player that forgets redirects is exposed for one reload. `failover_test.go` checks the invariant for random sequences of hangs and drains.
The same four hangs then cost at most 1.74 s instead of 3.35 s. A forward still enters the alternate's zone if no other has room.

## The last redirect

Without backups in all zones, 7 of 115,830 sessions met a full edge on their last redirect. With [held slots](routing-joins.md#held-slots) none does, and the slowest move takes
0.75 s instead of 1.32 s, because the last edge no longer waits for newer figures.

## Steering a forwarded player

The alternate serves the steering, and did not know that the other listed edge had forwarded the player. We rejected sending steering requests to the forwarding
edge now and then, because that edge may hang meanwhile. Instead the forwarding edge calls the alternate when the target is reported down, which costs nothing until a failure.
Default hls.js then left a hung third edge with a delay of 1.0 s, and default video.js with 2.0 s.

That test showed that the documented Shaka snippet fetched segments from the full edge after a forward. Another showed that it never returned to its zone.
It now follows both. Default Shaka was not tested after a forward.

## A real partition

SIGSTOP hid a fault. Behind a link that drops every packet, a zone keeps running, its sessions expire, and its last reports of the other zones
show no deficit. After the link returned it admitted 117 waiting clients, and in another run 50 of its own 400 viewers could not return. An edge that was unhealthy now
waits for new reports, as one that has started does. The next run admitted none, but that was luck.

Most later runs admitted 30 to 187, and some viewers then stayed in other zones, without a stall or a refusal. In a cut of 5 s the
regional becomes isolated but its edges stay healthy, so they never wait.

| Option | Assessment |
|---|---|
| Joins wait while the other zones' reports are old | Not built. An edge cannot distinguish a partition from the loss of both origins, when joins must continue. |
| The same, with a timeout from the last report | Not built. A longer partition outlasts it. |
| After 2 s without a report from another zone, the room that the zone gains counts as a deficit of the others. That ends 2.5 s after reports resume, or 10 s after it first blocks a join | **Chosen.** Returns are not delayed, and joins continue while the network had room. No waiting client was admitted in three runs of two cuts, and every viewer was back within 6 s. |

A partition that leaves two zones in contact with each other is not detected. Joins or `/healthz` checks from inside a partition started the 10 s early, so [that timeout is gone](routing-lag.md#a-cut-off-zone).

A check of another edge that began during the cut was still "down" when the link returned, and steered viewers of healthy zones. A check that no player asks for now ends after 1.2 s.

The load generator's window probe once took the single redirect of a return and discarded it, so the probing viewers stayed away. They now keep it.
