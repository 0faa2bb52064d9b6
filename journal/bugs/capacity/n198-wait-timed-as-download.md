# N198: an edge at 1% of its capacity refused joins, because it timed a wait as a download

**Found by** the long promise check, as misses of `refusal-has-cause` and `join-stays-in-zone` with seeds 27001 and 27004. ea79850 passed both on the same four cores. It was a regression of the fix of [K17](k17-surge-behind-proxy.md).

**Symptom.** An edge with 45 viewers and a limit of 86 reported a join room of -8 for 10 s at a time, at a utilization of 0.01. It refused joins, and `/join` sent its zone's viewers elsewhere.

**Cause.** A nearby player that reloads after its download shows when that ended. If the download takes under 20 ms, the reload looks like one that was sent beside it, and is ignored.
The edge then took the request for the next segment as the end of the download, although the reload had blocked in between. Fast lines thus seemed to have become slow, as behind a full proxy, and the proven rate became the limit.

**Fix.** A segment's request ends the previous download only if no reload of a variant has blocked since, or if the request is late for its playlist. No cost was measured.

**Test.** `TestWaitForTheNextSegmentIsNoSlowDownload` in `internal/session`.
