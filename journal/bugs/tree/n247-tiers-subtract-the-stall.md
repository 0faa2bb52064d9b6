# N247: after a healed split with relays on both sides, viewers repeated up to 4 s

**Found by** a developer (a model), with real processes, who repeated the outages of [N133](../storage/n133-healed-site-replays-outage.md) after its last change.

**Symptom.** Each side had an origin, a publisher, a shield, a regional and an edge. In 3 of 20 outages of 6 to 45 s, the viewer on the losing side got three or four segments twice.

**Cause.** A relay that joins a later epoch counts the time for which it has waited back from its parent's head. That head can be the parent's own starting point, so each tier subtracted the time again.

**Fix.** It counts back from the newest record that the parent has heard of. In nine outages, six repeated one segment and three repeated two. In those three, all tiers started at the same record.

**Cost.** None. A second segment still repeats if the losing side has had none for a whole duration, as after a takeover.

**Test.** `TestTiersBelowAHealedSplitStartAtTheSameRecord` in `internal/upstream`.
