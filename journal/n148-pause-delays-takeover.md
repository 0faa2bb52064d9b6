# N148: a site outage just after a pause of the source delayed the takeover

**Found by** the promise check of successive broadcasts, with seed 3.

**Symptom.** The writer, one origin, a shield and a regional were cut off 2 s into a second broadcast. The standby did not take over within the 7 s of the fault, and viewers got a frozen playlist.

**Cause.** For two segments after a pause of its own encoder, a standby's claims ask the origins to wait that long for the writer too. A standby does not take over through one origin while
the other's last refusal lasts. The refusal of the origin that then failed still included the pause, up to ten segment durations.

**Fix.** That part of a refusal lasts only while the standby's claims still ask for it. There is no cost.

**Tests.** `TestCommonPauseDoesNotProlongTheRefusalOfAnOriginThatThenFails` in `internal/replication/writer`, and the third schedule of `TestPromisesHoldOverSuccessiveBroadcasts` in `test/promise`.
