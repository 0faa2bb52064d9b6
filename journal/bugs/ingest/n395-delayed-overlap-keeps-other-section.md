# N395: one late upload during an overlap gave the survivor the other encoder's section

**Found by** an independent tester, which is a model, on real processes. It is a regression of the fix of [N382](n382-overlapping-restart-keeps-old-section.md).

**Symptom.** Two fMP4 encoders with numbers from the clock overlapped for 2 to 3 s, and the survivor's uploads were delayed once by about 1 s. All its later segments had the other's initialization section.

**Cause.** `holdTiedListing` also calls `findRival`. A playlist of the older process therefore started no tie while it began before the newer one's first number, and the newer one's next playlists were merged into the older one's history.

**Fix.** Only `findContinuedHistory` skips a history that starts after the playlist. There was no failed attempt.

**Cost.** In the tester's 10,800 overlaps of the model, this repairs 67 of the 69 cases that the first fix repaired, and has none of its 19 regressions. In 179 cases the survivor has to restart, as before that fix.

**Test.** `TestDelayedUploadDuringAnOverlapKeepsTheSurvivorsSection` in `internal/ingest/hlspush`. The tester's reproduction passes.
