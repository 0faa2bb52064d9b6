# Lead: a restarted edge trusted the revocations of a cut-off parent

**Found by** an independent tester, a model, from the code. Reproduced with real processes.

**Symptom.** An edge and the only shield were killed, the regional was paused, and a subject was revoked on both origins. The regional resumed, and the edge restarted below it.
For the whole 8 s of the check it answered the subject's joins, playlists, segments and steering requests with 200.

**Cause.** A relay that had [once been complete](n35-served-before-revocations.md) said so for ever.

**Fix.** A relay publishes `complete` as false while no parent leads to a ready origin. It keeps serving its own viewers, and so do the children that were complete before.

**Cost.** A node that starts while it has no path to an origin, also when both origins are down, answers 503 to viewers with a JWT until it has one.

**What remains.** A relay makes its claim until it notices the cut, which takes a few seconds. An origin that was complete stays so in a split network, where each side plays on,
so an edge that restarts on its side knows as much as the running edges there. A parent of the previous release always counts as complete.

**Upgrade.** The [live upgrade](n137-dead-edge-of-a-changed-zone.md) from ea79850 included this change.

**Test.** `TestEdgeThatStartsBelowACutOffParentAdmitsNoSubject` in `internal/node`.
