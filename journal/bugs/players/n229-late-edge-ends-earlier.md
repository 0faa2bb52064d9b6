# N229: a viewer who moved to a late edge got a playlist that ended earlier

**Found in** a [run of 974 nodes](../../design/testing/cost-of-fixes.md) without enough CPU, and reproduced by a developer (a model) with real processes.

**Symptom.** Two regionals were paused at random for up to 10 s at a time, while the writer was killed and later paused. In 5 of 8 runs, polling viewers got a playlist that ended one to four MSNs before their previous one.
No edge's own playlist moved back, and the first cases preceded any takeover.

**Cause.** A lagging edge redirected the viewer to one that lagged more. That edge waited for 3 target durations, and then answered with what it had. The rule assumed that a node is isolated by then, but under overload that takes up to 8 s longer.

**Fix.** The target waits for at least 8 s, and then answers 503 instead of the older playlist. It also waits for an MSN far ahead, which a takeover with a skip produces. The same applies on a lagging edge
to a viewer who arrives without a redirect, and to a script's blocking reload, which used to end in the present playlist. In 12 runs no playlist moved back.

**Changed test.** A test required the older playlist at the timeout. As `TestUnreachableListedEndIsRefusedAtTheMoveTimeout` it requires the 503, at an exact time.

**Cost.** Such a viewer waits longer for a playlist, which might have had segments that it lacks.

**Second fix.** A player may poll after its blocking reload has got 503, as `segrelay load` does. An edge now remembers for 30 s which MSN that reload implied, if it was far ahead or the edge lagged,
and treats the poll like a redirected one. `TestPollAfterATimedOutReloadGetsNoOlderPlaylist` shows it.

**Still open.** One of the 23 responses came without a redirect and without a wait, to a viewer that forgets redirects. We think that the only parent that answered was late too, so that the edge had not heard of the newer segment.
That takes two failures in one tier. Waiting for every parent was rejected by reading, because one paused parent would then delay each failover. Asking the previous edge was not tried, and cannot work once that edge has failed.

**Tests.** `TestLateEdgeGivesAMovedViewerNoOlderPlaylist`, and the expected failure `TestPlaylistDoesNotMoveBackAtAnEdgeWhoseAnsweringParentIsLate`, in `internal/delivery`.

The MSN that a held reload has shown is kept for each rendition. An independent check found that audio and video overwrote each other's (`TestPollOfEachRenditionAfterItsTimedOutReloadGetsNoOlderPlaylist`).
