# K3: a restarted edge listed only nine segments

**Found in** the project's own guarantees, and reproduced by an independent tester, which is a model.

**Symptom.** An edge restarted behind a link of 8 Mbit/s. A polling viewer who was 20 segments behind got a playlist of nine, and skipped 15 numbers.

**Cause.** A relay lists after 500 ms if it has nine segments, and its one playlist can never gain older ones.

**Fix.** A rendition has a second append-only listing, which starts when the backfill ends. A session that did not join this process gets that one. Until it exists, the session is redirected to
another edge, or else held. A reload whose `_HLS_msn` is inside the short playlist gets it at once, and its session then keeps it. No session's playlist moves back, and the two listings are the same after one window.

Listing only complete windows was rejected, because new viewers and blocking reloads would wait for segments that they never play.

**Cost.** Without another edge, a polling viewer at the live edge waits for the whole backfill, and gets 503 after 8 s. Nothing changes where the backfill takes under 500 ms.
`/cdn/` has no sessions, so its media playlists always wait for the backfill.

**Test.** `TestViewerOfARestartedEdgeGetsTheWholeWindow` in `internal/delivery`.
