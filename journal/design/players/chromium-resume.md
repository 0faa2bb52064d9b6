# Chromium's native player at a start and after a pause

> Hold a reload of Chromium's player until a new segment is listed, and serve its video and audio playlists together. It no longer ends with a parse error at a start or after a short pause.

## Problem

In [the players' benchmark](player-benchmark.md), Chromium 156's native player ended with `DEMUXER_ERROR_COULD_NOT_PARSE` in about half of the joins
to a new packaged ladder. Its media log gave the cause as "Segment queue never had any data". The last two requests were always for the same playlist, 50 ms apart.

## Cause

The playlists and the media are valid. We read `hls_rendition_impl.cc` and `segment_stream.cc` at a somewhat older revision than 156, and the request logs agree with them.

1. The player queues the last three segments, and counts the time until playback begins as a pause.
2. When a pause ends, it seeks forward if the pause was shorter than the queue. An empty queue never satisfies that.
3. Otherwise it reloads the playlist at once, and ends if that lists no segment that it has not seen.

A start therefore fails if playback begins while the third segment loads, and no segment appears before the reload.
During playback the queue is nearly always empty, so `pause()` and `play()` 100 ms apart end it too, which we had not noticed.

**Wrong guess:** we blamed the stream's first seconds and the packager, because 16 later joins all played. But a browser's first playback begins
later than its following ones, which mostly begin before the third request. Every early join was a browser's first, and few later ones were. The pause fails with pushed MPEG-TS too.

## Options

| Option | Verdict |
|---|---|
| Omit the newest segment from the first playlist | Rejected without a run: it adds a segment of latency, and does nothing for a pause |
| Hold a reload whose `If-None-Match` matches, which needs no state | Rejected: the browser sent that field only with every second reload |
| Hold every reload that would list nothing new | Rejected without a run: once one is held, every following one is, and the player loads nothing else meanwhile, such as its audio |
| **Hold such a reload only if it is early** | Chosen at first, and [replaced](#every-phase). Periodic reloads were one target duration apart, so one within 0.9 of that is a resume. A switch of variant is not held |

The session remembers the last playlist served for a variant and for an alternate rendition, for this player only. The response is the usual playlist, only later.

## Figures

`bench players --players chromium --streams segments --scenarios none` on three cores of a busy machine, alternating the builds, with a random delay of up to 2 s added before the join.
Without that delay, none of nine joins sent the early reload, so those runs prove nothing.

| Build | Joins | Sent the early reload | Ended with the error |
|---|---|---|---|
| Before | 8 | 2 | 2 |
| After | 8 | 5 | 0 |

Each of those five waited for 0.3 to 0.4 s just after its first frame, skipped to 2.0 s, and then played about 2.4 s behind instead of 3.7 s.
The first frame took 0.61 s against 0.59 s. In 14 joins per build to an older stream, it took 0.45 s in both, and none failed.
`TestChromiumResumesAfterShortPause` fails before the change and passes after it.
A [refused switch](player-identification.md#a-refused-switch) that is redirected to the present variant can look like an early reload. In its test the player still froze for at most 0.1 s.

## Every phase

The test above pauses just after a segment, and failed about once in ten runs with separate audio. Twelve players that each paused every 3 to 4 s for 35 s reproduced that in one run, and showed three causes.

| State at the resume | What the player does | Change |
|---|---|---|
| 0.9 to 1 target durations after a reload, and no new segment | It ends with the parse error | Every reload without a new segment is held, and the threshold is deleted |
| It has loaded one more segment of audio than of video | It loads the next of each, and seeks to the audio. A seek gets one round of requests, which finds no video, and `ManifestDemuxer::OnSeekBuffered` schedules no other | The audio's playlist omits a segment that the video's lacked, unless it would then list nothing new |
| The video's queue is empty, and the audio's is not | Only the video moves to the live edge, and the seek finds no audio | The video's reload is held until the audio's is due, so that the player requests both playlists and then both segments |

| Build, with separate audio | Players that ended | Players that stopped loading |
|---|---|---|
| Before | 4 of 12 | 2 of 12 |
| The first two changes, which were not measured apart, and 20 ms of delay for each request | 0 of 12 | 1 of 12 |
| **All three**, and also pauses of 0.6 and 1.5 s (`TestChromiumResumesAtEveryPhase`) | 0 of 36 | 0 of 36 |

**Wrong guess:** we had rejected holding every reload, because the player loads nothing else meanwhile. It has nothing else to load, since the audio appears with the video.
With `bench players --streams audio --scenarios neighbor-drop`, eight players of each build started in 0.59 s, played 4.0 s behind, and did not freeze.

**[Since fixed](../../bugs/players/k23-native-players-at-discontinuities.md):** at c476367 the test passed again with separate audio, and failed in its only run with MPEG-TS. One of 12 players paused for 1.5 s during a reload, which was not held. At the resume it dropped the segment that
this reload had queued, loaded the next, and ended with the parse error. We infer that the jump in timestamps ended it, although other players survived a dropped segment. A shorter run with more long pauses reproduced it in neither the old build nor the new.

## Not covered

These follow from the code and were not run: a playlist from `/cdn/`, which has no session; a resume while the encoder is stopped; audio whose MSNs differ from the video's;
and a resume between the two reloads of a player that reloads its audio first.
