# N269: a stream never ends if its writer is lost during the grace period

**Found by** independent testers, which are models.

**Symptom.** Both encoders sent `EXT-X-ENDLIST`, and the writer's publisher was killed during `end_grace_period`. The playlists never ended. `stream end` on the standby ends them, and so does a restart of the lost publisher. ea79850 has the same fault.

**Cause.** A standby forgot its encoder's end when the grace period was over and another publisher had written last. It could not see whether the origins held an end, and a claim after every grace period would replace the writer at each normal end.
It also dropped that end if it held the epoch without having published anything.

**Fix.** An origin's answer to a report lists, in the optional field `open_streams`, the streams that another publisher has not ended, and whether that publisher still reports.
A standby keeps its end while the stream is open and has not advanced since its own encoder ended. It claims the stream when the grace period is over and both origins answer that they have had no report of the writer for 5 s.
The first version needed only the origins that answered. A tester showed that a cut-off standby then ended a live stream for its own site (`TestWriterIsLostOnlyIfEveryOriginSaysSo` in `internal/publisher/spool`).

With real processes, the playlists ended 60 to 64 s after the encoders with the default grace period, and at most 5 s late with one of 15 s, for a killed, a paused and an ea79850 writer. Without a fault, the standby made no takeover.
Origins of ea79850 omit the field, so the standby behaves as before until both are upgraded. A normal end was checked with them.

**Still open.** If the standby's encoder ended more than 2.5 segment durations plus 1 s before the writer's, nobody knows that the writer's has ended too. A writer that is lost during a broadcast looks the same, and must not end it.
The same holds while an origin is unreachable. The origins would have to store the writer's pending end, which was not tried.

**Tests.** `TestStandbyThatReplacesTheWriterPublishesTheirCommonEnd`, `TestStandbyWithoutBacklogClaimsTheEndOfALostWriter`, and the expected failure `TestStandbyWhoseEncoderEndedFirstClaimsTheEndOfALostWriter`, in `internal/publisher/sequencer`;
`TestStandbyLearnsWhetherTheStreamIsOpenAndItsWriterLost` in `internal/origin`.
