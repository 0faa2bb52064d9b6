# N269: a stream never ends if its writer is lost during the grace period

**Found by** independent testers, which are models.

**Symptom.** Both encoders sent `EXT-X-ENDLIST`, and the writer's publisher was killed during `end_grace_period`. The playlists never ended. `stream end` on the standby ends them, and so does a restart of the lost publisher. ea79850 has the same fault.

**Cause.** A standby forgets its encoder's end when the grace period is over and another publisher wrote last. It also dropped that end if it held the epoch without having published anything.

**Fix, in part.** A standby that holds the epoch now publishes the end, if the writer's media stopped with its own encoder's or earlier. Only a unit test shows that case. The tester's script still fails, because its standby never claims the epoch.

**Open.** The standby cannot see whether the origins already hold an end. If it claimed after every grace period, it would replace the writer at each normal end, or cut that writer's later grace period short. The origins' report needs that state first; there was no time for it.

**Tests.** `TestStandbyThatReplacesTheWriterPublishesTheirCommonEnd`, and the expected failure `TestStandbyWithoutBacklogClaimsTheEndOfALostWriter`, in `internal/publisher/sequencer`.
