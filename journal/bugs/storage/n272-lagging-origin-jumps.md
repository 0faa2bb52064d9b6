# N272: a lagging origin jumped over segments that its peer held

**Found by** `TestPartSchedules` in `test/simulation`, seed 220, after other changes had shifted its timing. It was not run with real processes.

**Symptom.** An origin was a playlist behind when a takeover came. It continued at the new writer's newest segment, and its shield skipped five numbers that the other origin held.

**Cause.** The rule for a [healed split](n133-healed-site-replays-outage.md) took every origin that is a playlist behind a later epoch for the losing side.

**Fix.** It does not apply if the peer holds the next record of the origin's own epoch, unless the origin's own grant has skipped that.

**Cost.** Such an origin copies the missing segments in order before it lists the new writer's, as it does within one epoch.

**Test.** That seed.
