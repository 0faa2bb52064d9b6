# N451: a moved script's blocking reload ended in an older playlist

**Found in** a live upgrade over [long links](../../design/tree/long-links.md) of 160 ms with 1% loss, and traced by an independent check (a model).

**Symptom.** A viewer left a draining edge, and its playlist ended one segment earlier. With ten drains in each run, 1.5% loss and 16 viewers, one of two runs of cf66230 alone showed it, for three viewers. It is therefore not new.

**Cause.** The viewer had MSN 308, and its reload for 309 was redirected to an edge at 307. That edge's parents were late too, so it did not know that it lagged.
It answered after 1.5 target durations with the present playlist, as it does for any script. [N229](n229-late-edge-ends-earlier.md) had covered only an edge that lags, and what remains of it concerns polls.

**Fix.** In a session's first 8 s on an edge, a reload beyond the next segment counts as proof of a newer playlist: it waits for 8 s and then gets 503. Later it still needs a lag,
because a 503 in an encoder outage makes Shaka Player and video.js leave a healthy edge.

**Not examined.** A viewer who returns to an edge that still knows its session, and a playlist that moves back by parts within one segment.

**Tests.** `TestBlockingReloadOfAMovedScriptGetsNoOlderPlaylist` and `TestPollAfterATimedOutReloadOfAMovedViewerGetsNoOlderPlaylist` in `internal/delivery`.
