# N329: the previous broadcast's writer reported a loss when it joined the next as the standby

**Found by** a tester, which is a model. ea79850 has it too.

**Symptom.** Its first segment was listed under `problems` as not published, although the other publisher was the writer and viewers lacked nothing.

**Cause.** The sequencer counted as the writer until a claim was refused, and it makes none without media. The publisher had long known of its fence, and showed the role `standby`.

**Fix.** A writer without media gives up that role when its grant ends. If it had ended the stream, an upload that is in progress at that moment needs no report either: it belongs to the broadcast that the other publisher has started.
Media that a writer has queued or numbered before its fence, or was receiving during a broadcast, is reported as before.

With real processes, and the previous writer's encoder 0.3 s behind the other, the report appeared without the fix and not with it.

**Tests.** `TestWriterThatWasFencedWithoutAnEncoderReportsNoLossAsTheStandby` in `internal/publisher`; `TestPreviousBroadcastsWriterReportsNoLossAsTheNextStandby` in `internal/publisher/sequencer`.
