# The simulated viewer as a player

> Simulated viewers behave as hls.js does. Exposed a rule that had worked only for the load generator.

## Problem

The viewers had fixed renditions, their own user agent, one MSN for all renditions, and a buffer that ignored audio. A test could
read only totals, so it could not say who moved or when a stall began.

## Browser headers

With Chrome's user agent, the test in which late viewers leave a degraded edge failed at once: 0 of 30 viewers moved, and there were 89 stalls.
The edge skipped its lateness measurement for every `Mozilla/` client, so that case had passed only for the load generator.

## Adaptation

The rules are those of hls.js 1.7.5, from its source. The expectation was that its choice of level depends on the buffer. For live
streams it does not: the level follows the lower of two throughput averages, and the buffer only decides whether to abandon a
transfer. Waiting beyond the usual time to first byte counts as transfer time, so an edge's queue lowers its viewers' renditions.

Deliberate differences:

- hls.js avoids a level after an error. The viewer retries a refused level after 5 s, which is harder on an edge.
- It abandons only when a lower level is over twice as fast, and only while bytes arrive. Silence is left to the timeouts.
- Audio and video take turns on one connection, since one request at a time keeps the client cheap (load-generator.md).
  Audio can therefore wait for one video segment.

## Stalls after an outage

An encoder that resumes without a backlog has consumed the hold-back. A player that continues with the first new segment holds one
segment, and stalls whenever a delivery is slower than all before it, however good the edge is.

| Option | Objection |
|---|---|
| The old rule: excuse any stall whose segment arrived within its own duration | It has no time limit, and the stalls still recur |
| Resume once three segments are buffered | That is 2 s plus a delivery, so always beyond the exempt time |
| **Resume two segment durations, at most 2 s, after the upload** | Chosen. With 1 s segments it is the earliest position of a new viewer |

This is a model of a player that keeps its hold-back. One that resumes at once has less slack.

## Timeouts of blocking reloads

A timeout used to cause a failover, so an outage would move every viewer. Now the viewer cancels the stream, keeps its HTTP/2 connection,
and asks the same edge without directives, with half the timeout. A hung edge is therefore left after 3 target durations instead of 2.
