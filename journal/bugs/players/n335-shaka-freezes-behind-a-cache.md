# N335: behind a cache, Shaka Player with parts stayed frozen after a second encoder outage

**Found by** an independent tester, which is a model.

**Symptom.** The encoder reconnected twice, 8 s apart. Default Shaka Player at `/cdn/` with `player=script` stayed frozen for about 20 s after the stream had resumed, in 11 of 11 runs. From an edge it froze for 2.5 s.

**Cause.** `/cdn/` answered a withdrawn preload hint with 204, as an edge does for a script, but served the standard playlist. That lacks the withdrawn hint, the [numbered maps](n143-shaka-freezes-after-outage.md)
and the short window with which the player returns to the live edge. Why the player loses its position in a whole window was not traced. It is probably [N372](n372-shaka-freezes-after-a-second-outage.md).

**Fix.** `player=script` selects the same playlist with parts that an edge gives a script, without compression. The wait for a part after a withdrawn hint follows that parameter too, instead of a header field of the cache's request.
The tester's scenario then froze for 1.8 and 2.7 s through Varnish, 3.0 s through nginx, and 2.7 s from the edge.

**Failed attempt.** The withdrawn hint and the numbered maps in the whole window still froze for 18.2 s.

**Cost.** Such a viewer can rewind four target durations, as on an edge, and gets no delta updates.

**Test.** `TestScriptGetsTheSamePlaylistWithPartsFromACacheAndFromAnEdge` in `internal/delivery`.

**A further cost,** measured by a tester (a model). When the edge that feeds the cache hung, four of five video.js players of parts froze for 2.6 to 4.2 s and skipped about 4 s. With the long playlist they froze for at most 2.8 s and skipped under 1 s.
