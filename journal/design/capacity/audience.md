# Counting and revoking viewers without a coordinator

> Rising counters; admit first and end the oldest session later. Under 0.5% of an edge's CPU time.

## Problem

Nothing said why one viewer buffered or how many had watched, and one JWT admitted 100 viewers whom nothing could stop. The answer may
cost an edge 2% of its CPU, and must survive the loss of any node. Rejected options were judged by reasoning and not built.

## Figures

| Option | Verdict |
|---|---|
| Send each session's start and end to the origins | 20,000 events a second, which must arrive exactly once. |
| Sum the edges' viewer gauges | A session stays in its old edge's gauge until it times out, so each failover or handover of audiences inflates the peak. |
| Ask every edge when the command runs | A lost edge loses its figures. |
| **Counters that only rise, one per edge process, merged by maximum** | Chosen. Any report may be lost or repeated, and the origins' copies merge in any order. |

A viewer counts at a second only if one edge saw requests before and after it. The peak can then be low for a moment, but never high.
Time before a pause of the edge is dropped, because its sockets hold requests of viewers who have left.

Wrong guesses:

- Thinning the old curve deleted the point into which it had just merged others. The property test found peaks of 167 for 187.
- A drained edge exited before its last counts had passed its parent. With a crash and a rolling restart in 42 s, watch time was
  2,468 s for the load generator's 2,539 (-2.8%); sessions and the peak were exact. A drain now waits 2 s.

Counting a stalled session once across edges needs its ID at the origins, about 8 MB a second after an outage that stalls everyone.
The share that never stalled is a lower bound instead.

## Revocation

A session token ends with its subject, so any edge can log and judge a session that it has never seen. A digest would be shorter, but the
log of a moved session could not name the viewer. Rules are versioned per subject and travel down the watch in 64 shards, before the
message that makes a node ready. They never travel up: an edge is exposed, and must not be able to lift a revocation.

## Sessions per subject

| Option | Verdict |
|---|---|
| Ask an authority at each join | Exact, but a coordinator on the path of 20,000 joins a second. |
| Refuse joins of a subject at its limit | Every edge needs all 1.2 million subjects, and a reloaded page is locked out by its own old session. |
| **Admit, and end the oldest afterwards** | Chosen. Only offenders travel down. The oldest of three sessions ended 4.3 s after the third join. |

Edges send 24 bytes per session, all within 20 s. No end is reported: two sessions are concurrent if one made a request 3 s after the
other's join, so an old or lost sample can never end an innocent session.

## Cost

`BenchmarkViewerSecond`, with subjects and CMCD on every request: 1.7 µs per viewer-second on a busy machine. An edge needs several
hundred on the household path, so that is under 0.5%. Log lines are written from the tick, never from an event loop.
