# N148 and N158: a site outage just after a pause of the source delayed the takeover

**Found by** the promise check of successive broadcasts, with seed 3.

**Symptom.** The writer, one origin, a shield and a regional were cut off 2 s into a second broadcast. The standby did not take over within the 7 s of the fault, and viewers got a frozen playlist.

An independent tester, which is a model, found it too, as N158: an origin crashed just after the standby's encoder had returned from a 30 s outage, and the writer's crash then
stopped the stream for 27 to 33 s. With the fix, that script's four modes stop for 1.1 to 2.6 s.

**Cause.** For two segments after a pause of its own encoder, a standby's claims ask the origins to wait that long for the writer too. A standby does not take over through one origin while
the other's last refusal lasts. The refusal of the origin that then failed still included the pause, up to a minute.

**Fix.** That part of a refusal lasts only while the standby's claims still ask for it. There is no cost.

**Tests.** `TestCommonPauseDoesNotProlongTheRefusalOfAnOriginThatThenFails` in `internal/replication/writer`, and the third schedule of `TestPromisesHoldOverSuccessiveBroadcasts` in `test/promise`.
