# Default hls.js on a hung edge, repeated failures, and a status that no player dies of

> One 410 ends a hung request; pathways are cloned. Default hls.js is 2.1 to 2.8 s late, and survives a second crash.

Method as in [encoder-outage.md](encoder-outage.md). A delay is from a segment's publication to its receipt.

## A hang during a segment

`TestPlayersFailOverToBackupEdge` failed whenever the pause fell between a playlist and the end of its segment. A proxy that
pauses the edge at a segment request makes that certain: hls.js followed steering, and had not received the segment 7 s
later, when the run ended. Its source shows why. A pathway change stops the timer that abandons slow requests, and a loaded
playlist aborts the request only if it has another level index, which the same variant on the backup has not.

| Option | Result |
|---|---|
| Steer later, after hls.js has stepped down by itself | By reading: that happens when the buffer is empty, and delays every other viewer. |
| List fewer variants on the backup | By reading: helps only the top variant, and ExoPlayer rejects it. |
| The watchdog | Covers a frozen process under systemd, but no partition. |
| The backup answers one reload with 410 if no segment request follows it in 300 ms (chosen) | Delay 2.7 s and a freeze of 0.2 s before the header; 2.8 s and 0.1 s in the body. |

Shaka would ban the healthy host for that 410, and its steering requests look the same. But only hls.js sends a blocking
reload immediately after a plain one. Our first rule accepted any earlier reload, and caught Shaka once (4.8 s). A stream with one variant is not helped.

## A second crash

With edges killed 18 s apart, default hls.js and default Shaka never resumed after the second. hls.js penalizes a
pathway's ID for 300 s. Steering now also offers a clone of the other pathway, with the same URIs and a new ID, and the delay
at the second crash became 0.0 s. Shaka bans the host name for 60 s, which no clone avoids; the documented settings do.
The first clones had an empty `URI-REPLACEMENT`, which is valid, and made video.js throw an exception and freeze. They now
repeat the host name and have empty parameters.

Repeated failures showed two more faults. video.js, back on a pathway after 38 s, asked for a delta update of its old audio
playlist and never loaded audio again; a client that lacks skipped entries now gets the whole playlist. And a steering
answer just before the end of the direct check cost video.js another TTL (3.1 s), so the hold now covers that check.

Worst delay in seconds, before those two changes. "Hang" is SIGSTOP of every process. No freeze exceeded 0.2 s.

| Fault | hls.js | with settings | Shaka | with settings | video.js | with settings |
|---|---|---|---|---|---|---|
| One of three zones killed | 0.1 | 0.3 | 2.1 | 1.2 | 0.8 | 1.1 |
| The zone hangs | 1.9 | 1.1 | Not run | 2.6 | 1.8 | 1.7 |
| Five edges hang in turn | 1.1 | 1.1 | Not run | 2.7 | 2.3 | 2.3 |
| Six edges drain in turn | 0.1 | 0.1 | 0.9 | 0.5 | 0.9 | 1.0 |

Documented Shaka later took 3.2 s in two hangs, so its segment timeout became 1.5 s. In the 12 hangs that followed, no
player exceeded 2.9 s, and 12 hangs during a segment cost default hls.js 2.1 to 2.8 s. The margin to 3 s is small: a reload
may be held for 1.5 s, so a player that polls once a second cannot time out sooner.

## The status of a held-back switch

A proxy answered every media playlist but the lowest with one status for 12 s. Freeze in seconds:

| Status | hls.js | with settings | Shaka | video.js | ExoPlayer model | Chromium, ffmpeg, GStreamer |
|---|---|---|---|---|---|---|
| 429 (old) | 0.0 | 0.0 | 0.5 | 0.1 | **Ends** | **End** |
| 503 | **4.9** | **Never resumes** | 0.1 | 0.1 | 1.0 | **End** |
| 404 | 0.0 | 0.1 | 0.3 | 0.1 | 0.5 | **End** |
| 410 (chosen) | 0.2 | 0.1 | 0.0 | 0.1 | 0.1 | **End** |

404 would hide a broken listing among the refusals. No status is safe for the last three players, so an edge serves them
the playlist even without a reservation.

## Back on the home pathway

One run of repeated drains ended default hls.js. It was back on `home`, from which steering offered no clone, and ignored the move to `backup`, presumably
because that was still penalized. A move now always offers a clone, numbered by the session's age.

## Holding every player to 3 s

The edge test had allowed 4 s. With 3 s, on shared cores, documented Shaka took up to 3.7 s and documented video.js up to 4.2 s.

| Cause | Change |
|---|---|
| Shaka reloads up to 1 s after a publication, and looks for new segments only once a second | The snippet sets 0.25 s and 0.1 s |
| video.js is up to 1 s late too, before a timeout of 2 s | The snippet's timeout is 1.8 s |
| A held steering request ended just before the direct check, which cost another TTL | The check starts with the report, and one that is overdue at the end of the hold counts as failed |

In the next ten hangs they took at most 1.6 s and 2.1 s. The default test run still allows 4 s, because it must pass on a busy machine.
