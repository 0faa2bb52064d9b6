# Players that never take a backup

> A shared host name and a watchdog. Players without failover survive a crash and a frozen process. Its watchdog is **superseded** by silent-edge.

## Problem

ffmpeg, mpv, GStreamer and Chromium's player use no backup variant, and ExoPlayer takes one only after an HTTP error. All
ask the old edge again after a 302, so a drain only postponed their end until the process exited. Method as in
[encoder-outage.md](encoder-outage.md); a number is the freeze in seconds in one run. ffmpeg and the
[ExoPlayer model](exoplayer.md) have no buffer, and show about 1 s without any fault.

## Options

| Option | Fault | Chromium | ffmpeg | mpv | GStreamer | ExoPlayer |
|---|---|---|---|---|---|---|
| A cacheable 302 | Drain | Asks again each second; ends at the exit | | | | |
| 301 | Drain | | | | Moves for good | |
| 503 after 8 s of redirects | Drain | | | | | Takes its backup |
| Redirect while they ask | Drain | Plays until `drain_timeout` | The same | The same | | |
| One host name, two addresses | Drain | 0.0 | 0.9 | 0.1 | 0.1 | 0.7 |
| | Kill | 0.0 | 0.9 | 0.1 | 0.0 | 0.8 |
| The same with a 2 s watchdog | SIGSTOP | 0.0 | **Ends** | 0.1 | 1.8 | 0.9 |

We expected Chromium to keep a cacheable redirect, but its reloads bypass the cache. Everything else is kept.

ffmpeg repeats a failed playlist request once, at once. Its log shows the second attempt reset 2 ms after the first, and
we infer that the killed process's listener closed after its connections. mpv has the same code and won that race. A crash
meets a request in progress only for the request's duration in each second, but a hang always does.

The inference was right: Linux releases a killed process's sockets from the highest descriptor down. With 200 connections, a client that reconnected at once
reached the dying listener in 35 of 40 trials, and in none if the listener had the highest descriptor. A fixed high number would enlarge the descriptor table to match,
so the event loop kept a duplicate just above its connections ([later replaced](../transport/large-edge.md) by the fixed number). ffmpeg then survived the hang with a pause of 1.9 s.
The watchdog also moves default Shaka, with a delay of 4.3 s.

## Why a second URL

Giving edges the same `url` already worked, but then `/join` cannot choose an edge and scripts lose steering between them.
`shared_url` goes only into the playlists of players that need it. Such a player may land on another edge than the one
that admitted it. That edge adopts or forwards the session like a displaced one, so the groups should be small.
Redirecting to the admitting edge instead would put a host name with one address back in front of each segment.

Without a shared name, ExoPlayer may return to the drained edge when its exclusion ends or when it switches rendition, and
ends if that edge is still down. The model does not cover that.

## The watchdog

A second process of our own could act sooner, but would have to restart the node too. systemd already does both, for one
library call. The node notifies eight times per timeout, so only a pause of 1.75 s or more kills it. We chose 2 s because a
player holds about that much, and a shorter timeout would sooner kill a node that is only short of CPU. The notification
shows that the process is scheduled; it does not detect a deadlock in one component. The test plays the supervisor with the
unit's values. Under systemd 252 as PID 1, the packaged unit killed a stopped edge after 1,924 to 1,995 ms in three trials and restarted it, and tolerated a pause of 1.5 s.

## mpv with a paused backup

The list of user agents missed `libmpv`, and would have missed the next program built on libavformat. That library sends
`Range` with the join, as Chromium's player does, so that is now the rule, except for Apple's players.
