# N269: a stream never ended if its writer was lost during the grace period

**Found by** independent testers, which are models.

**Symptom.** Both encoders sent `EXT-X-ENDLIST`, and the writer's publisher was killed during `end_grace_period`. The playlists never ended. `stream end` on the standby ends them, and so does a restart of the lost publisher. ea79850 has the same fault.

**Cause.** A standby forgot its encoder's end when the grace period was over and another publisher had written last. It could not see whether the origins held an end, and a claim after every grace period would replace the writer at each normal end.
It also dropped that end if it held the epoch without having published anything.

**Fix.** An origin's answer to a report lists, in the optional field `open_streams`, the streams that another publisher has not ended, and whether that publisher still reports.
A standby keeps its end while the stream is open and has not advanced since its own encoder ended. It claims the stream when the grace period is over and both origins answer that they have had no report of the writer for 5 s.
The first version needed only the origins that answered. A tester showed that a cut-off standby then ended a live stream for its own site (`TestWriterIsLostOnlyIfEveryOriginSaysSo` in `internal/publisher/spool`).

With real processes, the playlists ended 60 to 64 s after the encoders with the default grace period, and at most 5 s late with one of 15 s, for a killed, a paused and an ea79850 writer. Without a fault, the standby made no takeover.
Origins of ea79850 omit the field, so the standby behaves as before until both are upgraded. A normal end was checked with them.

**A standby whose encoder ended first.** If that was more than 2.5 segment durations plus 1 s before the writer's, nobody knew that the writer's had ended too. A publisher now names its withheld ends in the optional field `ending_streams` of its reports.
An origin remembers that of a stream's writer until the writer withdraws it or delivers again, and passes it on. The standby keeps watching an open stream after its own grace period, and adopts the end of a lost writer, counted from the last delivery.

With real processes, a grace period of 10 s and encoders that ended 16 s apart, the playlist ended after 12 s. It did not end without the fix, or when the writer was killed with a live encoder. Without a fault, the standby made no takeover.

**Limits.** While an origin is unreachable, the end waits for its return or for `stream end`. The standby cannot tell a lost writer and a failed origin from a split network in which that writer's encoder has restarted, and no player resumes after an end.
The end is also unknown if the writer is lost before its next report, which takes up to 1 s, if both origins restart, or if the standby restarts after its own grace period.

**Tests.** `TestStandbyThatReplacesTheWriterPublishesTheirCommonEnd`, `TestStandbyWithoutBacklogClaimsTheEndOfALostWriter` and `TestStandbyWhoseEncoderEndedFirstClaimsTheEndOfALostWriter` in `internal/publisher/sequencer`;
`TestStreamIsReportedAsEndingDuringItsGracePeriod` in `internal/publisher`; `TestReportedEndLastsUntilTheWriterWithdrawsItOrDelivers` in `internal/replication/replica`;
`TestStandbyLearnsWhetherTheStreamIsOpenAndItsWriterLost` and `TestStandbyLearnsTheEndThatALostWriterHasReported` in `internal/origin`.
`TestStandbyThatRestartsAfterItsGracePeriodClaimsTheEndOfALostWriter` in `internal/publisher/sequencer` is an expected failure: the snapshot omits that the standby still waits for the writer's end.

**A further cost,** which a tester (a model) saw in one run with a grace period of 8 s. The writer reported its encoder's end and was then cut off, and that encoder restarted. The standby ended the stream, and the writer's 11 spooled segments were lost, with a report.
Before the fix, the stream continued when the link healed. The standby cannot tell that writer from a lost one, and with the defaults the cut must last about 60 s.
