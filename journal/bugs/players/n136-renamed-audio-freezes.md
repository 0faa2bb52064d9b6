# N136: renamed playlists froze the viewers of separate audio for seven segments

**Found by** an independent tester, which is a model. It was the remainder of [N18](n18-viewers-of-a-stopped-rendition.md).

**Symptom.** An encoder restarted at once with other playlist names. With 1 s segments, the next audio segment arrived 7.1 s late and the next video segment 3.2 s late. The first segment of the new run never arrived.

**Cause.** The redirect began only with the old rendition's gaps, which the publisher adds after a timeout.

**Fix.** An edge also redirects when the stream's newest record is from a later run whose ladder omits the rendition, and every possible replacement has a new name. A new playlist wakes the reloads that
wait on the others. In the tester's scenario the longest delay was then 0.6 s, with segments of 1 s and 2 s, and no segment was missing.
The new record must be at least one segment duration later than the old one, so that an encoder beside another takes no viewers. A faster restart waits for a later reload. Below nodes of release ea79850 the video was once 2.1 s late.

**Rejected.** Gaps without a timeout for an undeclared track. A connection that is a second late after a publisher restart is undeclared too, and the gaps trail the live edge by one segment.

**Tests.** `TestViewersFollowARenameBeforeTheGaps` and `TestViewersOfAConnectionThatIsLateAfterARestartStay` in `internal/delivery`.
