# Moving real players off a failed edge

> Backup variants and content steering. Default hls.js and video.js leave a hung edge; Shaka Player needs settings.

## Problem

Viewers of a crashed edge must be at most 2 s late, and those of a hung edge at most 4 s, in players
that we do not control. Earlier experiments with backup variants had shown three things without
explaining them: default players take up to a minute to leave a hung edge, Shaka Player fails with
content steering, and Chromium's native player ends up on the last-listed host.

Method: ffmpeg encodes four renditions in 1 s segments, players run in headless Chromium 156, and the
edge gets SIGKILL or SIGSTOP. The delay is from a segment's first listing to its receipt. The first
table comes from a throwaway two-process server, before the cluster ran. All runs shared their cores
with other work.

## Options

Worst delivery delay in seconds with **default settings**, as the range over 1 to 3 runs. "Never" means
that a segment was still missing after 20 s.

| Playlist | Fault | hls.js | Shaka | video.js |
|---|---|---|---|---|
| Backup variants only | Kill | 0.0–0.1 | 1.3–1.9 | 0.5–1.0 |
| | Pause | Never | Never (repeated 9 s freezes) | Never |
| Steering, TTL 2 | Kill | 0.0–0.1 | 1.5–1.8 | 1.5–2.3 |
| | Pause | 0.8–1.8 | 11.6–11.7 | 1.4–1.7 |
| Steering, TTL 1 | Kill | 0.1 | 2.0 | 1.0 |
| | Pause | 0.4 | 11.7 | 0.8 |
| Steering, TTL 2, edges on one host name | Kill | 0.1 | **Never** | 0.8 |
| | Pause | 2.1 | **Never** | 0.7 |

Steering is the only thing that rescues default hls.js and video.js from a hang, so it is on. It costs
a second connection per viewer, on the backup edge, and a small request every few seconds.
`viewer.content_steering: false` saves that for a broadcaster whose players all have the documented
settings.

With steering, video.js tries every rendition of the dead pathway and then waits for the next steering
answer, so the TTL adds to its delay after a crash. TTL 1 fixes that at one request a second. Instead
the backup edge now holds the request for 1.5 s and answers early if the home edge fails: one request
every 2.5 s, and a reaction within the 1 s between requests. 1.5 s is below the players' 2 s timeout.

At first the backup edge stayed the steering server for the whole session. When the home edge was killed
and restarted, and the backup was killed later, video.js froze until the run ended: its steering server
had died with its edge. `RELOAD-URI` now names whichever edge the player does not play from, and the
second failure cost at most 3.1 s in four runs.

Nothing on the server helps default Shaka through a hang: a request in flight waits for its 10 s
connection timeout, whatever steering says.

## Causes, from the players' sources

**Shaka and steering** (`content_steering_manager.js`, `getLocations`). A failed URI is banned for 60 s,
and a pathway counts as banned if that URI *contains its host name*. The port is ignored. With two edges
on 127.0.0.1 both are banned, and Shaka falls back to the default pathway alone, which is the dead one.
The earlier failure was an artefact of testing on one address, but `10.0.0.12` and `10.0.0.1` would
collide too. The edge omits steering when one host name contains the other. Shaka also awaits the first
steering answer before it starts, so that request goes to the home edge, and `RELOAD-URI` moves later
ones to the backup.

**Shaka played from the backup** when there was no steering. `hls_parser.js` sorts the redundant URIs in
place to build a key, and `http://…` sorts before `s/TOKEN/…`. The throwaway server hid this, because
its URIs began with `/`. We found it only because the test asserts that each player was on its home edge
before the fault. The home prefix is now `./s/`.

**Chromium's last-listed host** (`media/formats/hls/rendition_manager.cc`). Variants are sorted by
`BANDWIDTH`, then `SCORE`. The player starts on the first and moves to the *last* that fits, and it has no
notion of a redundant variant. With a paused backup it never played. We rejected these by reading:

- Backup first, or a lower `SCORE` on the backup: the player then starts on the backup.
- Different attributes of any kind: Shaka groups redundant variants only if all attributes are equal.
- Any order at all: ffmpeg opens every variant at start, and also never played with a paused backup.

So the join omits the backup for ffmpeg and GStreamer (by `User-Agent`) and for Chromium's native player
(a `Range` header on the join, which scripts do not send). The join is per session and uncacheable
anyway. Safari still gets the backup. All three then played through a paused backup without a freeze.

**video.js froze at the start of a stream.** `isPlaylistUnchanged` compares the segment count and the
media sequence number *before* it expands `EXT-X-SKIP`. A viewer who holds exactly 6 segments of a
growing window receives "skip 1, list 6", discards it, and repeats until the window slides. Kick-off is
exactly when everyone holds a short window. A delta now skips nothing until it can skip several
segments.

**Cached blocking reloads.** The specification recommends caching them for 6 target durations. Chromium
obeys, and players repeat a URL after an answer that did not advance them, so they read the stale copy
for 6 s. Media playlists are now `no-cache`. The token in the path had made shared caching useless
already.

## The documented settings

- **hls.js** treats a timeout as the rendition's fault and tries the others on the same host first, so
  shorter timeouts alone cost one timeout per rendition. The snippet retries without limit and reorders
  `pathwayPriority` on the first failure. That also avoids the 300 s pathway penalty, which would make a
  later failure of the backup fatal.
- **Shaka**, first attempt: short timeouts and 10 attempts. Without steering, each new playlist went to
  the dead edge first, which gave two timeouts in a row and a 5 s wait. With a separate audio group it
  never recovered (9.4 to 9.7 s frozen when the run ended, 3 of 3 runs), because the backups are then separate
  variants and all 10 attempts go to one host. The snippet now rewrites each request's origin itself,
  which is possible because a token's path is valid on every edge.
- **video.js** needs only a timeout, and a new join on error.

One case remains slower than 4 s: if Shaka switches rendition during the 2 s before it notices a hang,
the new playlist request waits for a second timeout. We saw it once, on starved cores: 5.0 s, followed
by a decode error in Shaka that froze it for the rest of the run.

## Load balancer

Hashing the client address would pin a whole carrier NAT to one edge, and hashing the token would send a
session to an edge other than the one that admitted it. The join therefore returns the token in
`Segrelay-Session`, and HAProxy stores it in a stick table. Health checks cannot rescue a request that is
already in a hung edge, so the configuration also retries after a response timeout of 2 s.

## Mistakes in the tests

- Encoders and command-line players died at random. Their parent-death signal fires when the *thread*
  that forked them exits, and the process harness ends locked threads. Each child now has its own.
- Eight visible tabs needed 2 cores, a quarter of it for software compositing. The video is now hidden
  and has 10 frames a second, and scenarios are limited to one per 2 cores.
- At a load average of 100 on 18 cores, 16 scenarios failed, several because the edges correctly
  measured saturation and refused. The player tests turn that measurement off; admission has its own.
- GStreamer froze for 1.0 s in four runs, 10 s after the fault or with no fault at all. We first blamed
  joining a short playlist, on a control that was too small (3 of 30, against 0 of 20 on a longer one), and
  it froze again on a longer one. A larger control showed that it does this on a plain file server with no
  fault: 3 of 60 instances in 40 s (0 of 60 at 25 frames a second). The test was wrong to demand less, so
  GStreamer's limit is 1.25 s instead of 0.75 s. A player that a dead edge really affects freezes for 8 s or
  more. Because GStreamer has so little buffer, HAProxy's timeout became 1 s for every request that is not a
  blocking reload, which cut its freeze after a hang from 1.0–1.9 s to 0.0–0.9 s.
