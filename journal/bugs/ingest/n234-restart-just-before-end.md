# N234: an HLS encoder that restarts just before `stream end` resumes the stream

**Open.** An independent tester, which is a model, read it from the code. It was then reproduced with ffmpeg.

**Symptom.** ffmpeg restarted 0.5 s before `stream end`, with 1 s segments. The stream ended, and resumed a second later with that encoder. With 1.3 s it stayed ended.

**Cause.** An end applies to the encoders that have listed a segment. This one had not, so it counts as one that started after the end.

**Failed attempt.** Dating an encoder from its upload of an initialization section did not change the result with ffmpeg, and failed `TestEncoderThatStartsAfterAnOperatorsEndReplacesTheRunningOne`.

**Why no rule can fix it.** An MPEG-TS encoder sends nothing before its first segment. One that started before the end and one that started after it, and read its first segment faster than real time, send the same requests
at the same times. The second must resume the stream, and discarding it would lose a whole broadcast.

**Test.** The expected failure `TestOperatorsEndAppliesToAnEncoderThatHasNotListedASegment` in `internal/ingest/hlspush`.
