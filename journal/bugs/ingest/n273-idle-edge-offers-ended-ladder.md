# N273: an idle edge offered the ended broadcast's ladder to a join of the next one

**Found by** `TestPromisesHoldOverRandomBroadcasts` with seed 1, in two runs of two.

**Symptom.** A broadcast ended, and 130 s later one with another ladder began. Its only rendition had the name of one from three broadcasts earlier. Two joins on one edge, 2 s after the first upload, got the ended ladder.

**Cause.** The fault was in the idle regional's catalog, which combined two states of different age. An idle relay keeps its renditions and omits them from the catalog (`view.kept`).
Since [N16](../players/n16-previous-broadcast-offered.md) it also omits an ended rendition that it does not list yet, while an offered rendition is missing from the catalog.
When the head of the restarted rendition arrived, `planStream` listed the ended renditions at once, but `view.kept` changed only in the next pass. In between, the catalog had
the ended renditions and not the live one, and the edge took them for the whole stream. A rendition with a new name is never in `view.kept`, so N16's case was not affected.

**Fix.** The view also records which renditions are unlisted, and `removePrematureEnds` omits an end that was unlisted in that view. The ended and the live renditions therefore appear in one announcement.

**Result.** On real processes, three broadcasts had the renditions 720p, 360p and, after 130 s without requests, 720p. Ten viewers joined each of four edges 5 s into the third.
Without the fix, 2 to 24 of the 40 joins got the ended broadcast in six runs of eight. With it, none did in eight runs. Seed 1 with five broadcasts passed in one run, and so did the seven reproductions of N15 to N18.

**Cost.** An idle relay announces those ends one pass later, together with the live rendition. The protocol is unchanged, so an edge below a relay of an earlier release can still get the ended ladder.

**Test.** `TestIdleRelayAnnouncesNoEndBeforeARestartedRendition` in `internal/upstream`.
