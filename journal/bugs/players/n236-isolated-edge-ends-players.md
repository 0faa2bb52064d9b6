# N236: an edge that was cut off from its parents ended the players without a backup

**Found by** independent testers, which are models.

**Symptom.** ffmpeg, mpv, GStreamer and Chromium's player all ended within 5 s, although `shared_url` named a healthy edge. They survive that edge's crash.

**Cause.** These players try another address only when a connection fails. An isolated edge keeps its port open and answered 503, which is meant for players with a backup edge. It redirected sessions only while it knew that it was behind, which needs a parent.

**Fix.** An isolated edge redirects these players' playlist requests to an edge with room, as a lagging one does. They get 503 only if there is none. There is no cost.

**Test.** `TestIsolatedEdgeRedirectsAPlayerThatWouldEnd` in `internal/delivery`. In the tester's script all four real players continued.
