# Serving downstream caches

> URLs without a session, with reserved bandwidth. 1,000 viewers through a cache, without a stall.

## Problem

Every URL held a session token, so no cache could share it, and a full network could only refuse.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| A blocking reload times out | The present playlist, cached for 1 s | 503, which caches do not share, so each waiting viewer would reach the edge |
| Playlists in browsers | `s-maxage` with `max-age=0` | `max-age`, on which [players spin](../players/player-failover.md) |
| gzip and forms per player | One body per URL, without gzip. The edge that redirects a player to the CDN has seen its headers, and names its form in the query | `Vary`, which multiplies the copies; no forms, as at first, which left the defects of Chromium's player and GStreamer |
| Reservation | A multiple of each stream's rate | A fixed bandwidth, for which no default fits every ladder |
| Viewers of a JWT stream | The JWT in the path, verified by the CDN | A query, which relative URIs lose; signed URLs, whose format differs for each vendor |

## What nginx 1.22 did

Varnish passed on the first run. nginx needed two changes:

- It kept a 1 s playlist for up to 2 s. Polling viewers reached a delay of 2.3 s, and 3 of 50 viewers stalled. With the present second
  in the cache key, the worst delay was 1.5 s and none of 1,000 stalled.
- The edge sent the last blocking reload of each run 9 to 18 times. I first suspected the lifetime. It happened only as the
  viewers disconnected, and `proxy_ignore_client_abort on` ended it.
