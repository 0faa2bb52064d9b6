# Lead: saved segments got 503 below three empty relays

**Found by** the long promise check with seed 27006, at a load average of 167. The same seed had passed P2 before.

**Symptom.** A shield, a regional and an edge on one path restarted with nothing. For 15 s, the edge answered requests for older saved segments with 503 `upstream-timeout`.

**What the history shows.** No fetch failed, no relay changed its parent, and nobody got 404. The shield served all requests, the regional all but the first, and the edge all from 21 s after its start.
Meanwhile the edge stored only about 12 records a second. The regional reported overloaded parents, and the checker itself stalled.

**Likely cause.** Backfill keeps about 50 ms of transfers in flight. Where one fetch takes longer for lack of CPU time, that is one record at a time on each tier, and the live edge goes first.

**Result.** Nothing was changed. The seed was not run again on idle cores.
