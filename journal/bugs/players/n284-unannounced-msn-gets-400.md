# N284: an edge answered 400 or 404 for MSNs that its parents had not announced yet

**Found in** a run of 974 nodes on an overloaded machine, where two viewers got 400, and reproduced by a developer (a model) with real processes.

**Symptom.** An encoder's uploads were delayed for 20 s and then arrived at once. One edge's path to the origins had a round trip of 0.9 s. For 0.4 s it answered 400 to reloads for the MSN after another edge's newest.
A delay of that path that grew to 30 s, and a regional that ran for 2% of the time, gave only 200 and 503. The large run was not repeated, so its two cases may have had another trigger.

**Cause.** Since [N42](n42-lagging-edge-answers-404.md), an edge that did not lag took its parents' announcements for the live edge. They can be late too, and a backlog or a takeover with a skip advances the MSN by dozens at once.
By reading, the same assumption gave 404 for such a segment, for its key, for the other record of a forked MSN, and for a segment of the window once a parent had lost its own parents and offered only what it held.

**Fix.** A session from another edge never gets 400 or 404 for an MSN that is too high. For others, and under `/cdn/`, the limit rises while the playlist is overdue, by the missing segments and the length of a skip.
Such a request gets 503 after a fixed timeout. The other three cases get 503 while the playlist is overdue, or the node lags or lacks an origin.

**Cost.** A guessed name gets 503 instead of 404 during an encoder outage and for one window after it. A guessed MSN within the window but below the stream's first waits 3 s for its 404.

**Limits.** Whether a playlist is overdue depends on the publisher's timestamps, so an edge whose clock is behind notices it later. The rule for sessions from another edge needs no clock.
A viewer who returns to the edge of its join without a redirect, or uses a cache, can still get 400 at the moment when the numbers jump by more than a skip.

**Changed test.** `TestColdNodeHoldsWhatAnotherNodeListed` required 404 for a distant MSN from a session of another edge. It now requires 503 for that, and the 404 for a session of this edge.

**Tests.** `TestEdgeWithAnOverduePlaylistAnswers503ForWhatAnotherMayList`, `TestViewerFromAnotherEdgeGets503ForAnUnannouncedMSN` and `TestCacheGets503ForAReloadFarAheadOfAnOverduePlaylist` in `internal/delivery`.
