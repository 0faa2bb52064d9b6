# The protocol between nodes

> One HTTP/2 connection, exact numbers, one goroutine for all fetches. A failover needs no handshake.

## HTTP/2 on one connection, or HTTP/1.1 on several

| | HTTP/1.1 | HTTP/2 |
|---|---|---|
| Connections from an edge with 4 renditions | 5 to the parent, 1 to the fallback | 1 and 1 |
| Failover | 4 TCP and TLS handshakes: 2 round trips, and 60 handshakes at the siblings of a dead regional | None: the fallback's watch is the connection |
| Cancelling a fetch | Closes the connection | Resets one stream |
| Heartbeats | Independent of segments | Queue behind segments |

HTTP/2 won on the failover row; this was reasoned, not measured. Its weakness, a heartbeat behind a
megabyte of segments, is removed by defining silence as "no bytes on the socket" instead of "no heartbeat".

## Exact MSNs instead of "the first after N"

The first design asked a parent for "the first record after my newest". That is wrong with a cold parent.
A sibling that has just restarted holds only the live edge, say 102. A child at 100 would receive 102 and
skip a number, although the sibling could have fetched 101. So a child asks for exactly 101, the parent
sends a miss through its own coalesced path, and only the child decides to skip, when no watch's range
contains the number. For the same reason `Range.First` is the lowest MSN that a node can get, not the
lowest that it holds.

## Coalescing without a lock

`singleflight` was the obvious tool. It ties a fetch to a call, so the live edge, backfill, retries and
failover would each need to be a caller, and a gap opens between the end of the call and the insertion.
Instead one goroutine compares what should be held with what is held after each event, and starts the
difference. A request only records the number that it wants and waits on the cache. There is no code path
from a waiter's timeout or disconnection to a fetch.

## Summaries are opaque on the way up

A node's monitoring data travels as raw JSON inside its summary. Regionals and shields decode only names
and stream positions, and a new field needs no change to them.
