# N83: the audience's peak exceeded the viewers, and a crash lost more than a second of joins

**Found by** an independent tester, which is a model.

## The peak

**Symptom.** A rolling restart of four edges with 100 viewers gave a peak of 102 to 112.

**Cause.** An edge counted all time between two requests of a session. One that played elsewhere for a few seconds and returned was counted on both edges.

**Fix.** An edge counts the time between two media requests in full only if the second follows the first by its number. After a skip it counts the duration of the earlier
segment or part as watch time, and 90% of that towards the viewers, which leaves room for jitter. A session that only reloads playlists, as in an encoder outage, counts with a delay of 8 s.

A first attempt still gave a peak of 102. It counted the time from a moved session's arrival to its first media request, and ignored a skip at a change of rendition.

The second attempt dropped that time altogether, although the viewer plays the previous segment meanwhile. With 60 viewers, a crash and a rolling restart, the watch time
was 104 to 121 s too low in four runs (37 to 62 s at ea79850), and `TestAudienceFiguresSurviveACrashAndARollingRestart` failed now and then. Up to one segment of it now counts
as watch time, but not towards the viewers. Four runs were then 32 to 51 s too low.

**Cost.** The peak can be low by a tenth of the viewers who change edges at every segment. The time of a gap in the stream is not counted, up to 8 s.

## The crash

**Symptom.** Of 80 joins that each preceded a crash by at least 1.1 s, 51 to 56 were counted.

| Cause | Fix |
|---|---|
| A summary carried the report of the last tick, up to 0.5 s old | New sessions are counted when the summary is built |
| A report without summaries restarted the timer, so two summaries could be 1.9 s apart | The timer runs from the last summary |
| The parent forgot a child's summary when its watch ended, perhaps before passing it on | The parent's own summary carries a lost child's last audience report for 3 s |

**Cost.** Up to one more small report a second on the watch of a parent, and one more tick a second while viewers join.

**Tests.** `TestViewersWhoAlternateBetweenEdgesCountOnce` and `TestMovedSessionCountsAtMostOneSegmentBeforeItsFirstMediaRequest` in `internal/audience`, and `TestLastReportOfACrashedEdgeReachesTheOrigin` in `internal/node`. No test isolates the timer.

**Upgrade.** A live upgrade from ea79850 of seven nodes in four tiers, edges first, was checked at five stages with a JWT stream. The number of sessions stayed exact.
