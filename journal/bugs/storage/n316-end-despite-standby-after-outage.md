# N316: an outage let the writer end a stream whose standby was live

**Found by** an independent tester, which is a model. ea79850 has the same fault.

**Symptom.** Neither publisher reached an origin for longer than `end_grace_period`, and the writer's encoder ended. Viewers got `EXT-X-ENDLIST` after the outage, although the standby's encoder was live throughout.

**Cause.** A failed report counted as the answer that no other encoder supplies the stream.

**Fix.** The last answer applies throughout an outage and for 4 s after it, in which the standby reports again. The tester's script passes. A stream with one encoder is unaffected.

**Limit.** A standby that started during the outage, or that reaches the origins more than 4 s after the writer, cannot prevent the end.

**Test.** `TestOtherEncoderOutlastsAnOutageOfTheOrigins` in `internal/publisher/spool`.
