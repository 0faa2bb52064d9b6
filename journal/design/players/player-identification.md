# Which clients get another playlist than the standard one

> Identify a player only by a header field that its own code sends. Safari and televisions get the standard playlists, and no client bypasses admission.

## Problem

Six tests of `User-Agent` and `Range` chose a client's playlist, and they guessed. `Mozilla/` without `Range` was a script, so Safari's native player
and a television got the short playlist with parts, with altered durations. `Chrome/` with `Range` was Chromium's player, so a television lost its dates, its
`EXT-X-DATERANGE` ad markers and its backups. Any other client that sent `Range` lost its backups. A client that claimed `Lavf/` was never refused a switch.
We have no television and no Safari, so these follow from the rules; `TestUnidentifiedClientGetsTheStandardPlaylists` sends header fields modelled on theirs.

## Options

| Evidence | Verdict |
|---|---|
| A list of televisions' user agents | Rejected: the next model is missing from it, and gets the wrong playlist |
| A version of `Chrome/` from which the browser has its own player | Rejected: a television's native player copies the browser's string |
| **`Sec-Fetch-Dest: empty` for a script** | Chosen. Only a browser's `fetch` and `XMLHttpRequest` send it, Safari's included. Over plain HTTP to another host than loopback it is absent, and the script gets the standard playlist |
| `Origin` for a script | Rejected: a `<video crossorigin>` element sends it too |
| **`Accept-Encoding: ... identity;q=1, *;q=0` for Chromium's player** | Chosen. Chromium 156 sent it for the multivariant and the media playlist, and it does not depend on HTTPS as `Sec-Fetch-Dest: video` does |

No rule reads a browser's user agent or `Range` now. Two prefixes of `User-Agent` stay, those of GStreamer and of libavformat, because the player's own
code sends them. The watchdog does not make them unnecessary: these players never use a backup, and ffmpeg opens every listed variant at its start, on both edges.

AVPlayer now gets an edge's `shared_url` like every other unidentified client, which removed the last test for Apple's name.

## A refused switch

Chromium's player, GStreamer and ffmpeg [end on any error](stalled-request.md#the-status-of-a-held-back-switch), which is why they were served a refused variant.

| Option | Verdict |
|---|---|
| Keep the exemption | Rejected: one header field bypassed admission |
| 410 for all | Rejected: Chromium's player and GStreamer switch by themselves, so a full edge would end their playback |
| **302 to the next lower variant** | Chosen for those two. With every variant but the lowest redirected for 12 s and then served again, each froze for at most 0.1 s, in MPEG-TS and in fMP4 |
| The same for ffmpeg | Rejected without a run: it does not switch by itself, and another initialization section corrupts its picture. It gets the 410 |
