# Sessions, backups and draining

> The session is a signed path element. One rendered playlist serves everyone. Its choice of backups is **superseded** by routing-sessions.

## Where the session lives

Admission must tell a viewer who is watching from a new one, on any edge, without shared state.

| Option | Verdict |
|---|---|
| The connection | Players open several, and lose them in exactly the cases that matter. |
| A cookie | Not sent to a backup edge on another host, nor by every player. |
| A query parameter | Not inherited by relative URIs, so each viewer would need its own rendered playlist. |
| A path element | Inherited by every segment and key URI. One rendered playlist serves everyone. **Chosen.** |

The token is 36 bytes, which fill 48 base64 characters exactly. With spare bits, one token would have several spellings,
each a new session with a new byte allowance. A known token is looked up, not verified, so the HMAC is off the hot path
and a viewer outlives the removal of its key. Issue times in the future are accepted: no promise may depend on clocks.

The JWT is checked only at the join. Checking it on each request would end playback when it expires, and an ECDSA
verification costs about as much CPU as a viewer does in a second.

## The byte cap

The first cap on a busy edge allowed a burst of 7.5 segments. A checker that downloaded one window of one rendition got
429 for listed URIs, so the burst is now 35 segments. With 500 clients on one token for 30 s, the token received 229 MB,
and the other 1,250 viewers had a p99 delay of 96 ms.

## Choosing backups

Round robin, not random: a failed edge's 600 viewers went 200, 200 and 200, so the reserve needs no allowance for
variance. The first version listed only edges that were not known to be down. An edge that is cut off from its parents
sees all its siblings vanish, so it listed no backup just when one was needed, and its joins were stuck. The cluster
file is now the last resort.

For steering, absence from the siblings' list is not enough either. Edges leave each other's lists when a regional
fails, and steering on that would move 15 healthy edges' viewers at once. The backup confirms with a request to the
home edge's `/livez`.

## Draining

| Option | Verdict |
|---|---|
| Close the listener | A crash. Killing an edge gave a worst delay of 200 ms in the load generator, but one failed request per viewer, and players that cannot fail over stop. |
| 503 on playlists | The same for players, only earlier. |
| 302 on playlists | Every player follows it: no failed request, worst delay 183 ms. **Chosen.** |

Most players keep asking the old URL after a redirect, so the drain ends after 8 s at the latest. The first version
ended at once when it knew no healthy edge. In a rolling restart the previous edge's report lags by up to 0.7 s, and 33
requests failed in each of three runs. It now waits 2 s for one.

## Wrong guesses about HTTP

- I followed the specification's `max-age` of 6 target durations for blocking reloads. Chromium cached them, and players
  that repeat a URL spun on the copy for 6 s.
- Home variants were `s/TOKEN/...`. Shaka Player sorts redundant URIs as strings, so every viewer played from its
  backup. They now start with `./`.
- A held-back switch was to be 503. hls.js retries that while its buffer drains, and leaves a level at once on 429.
