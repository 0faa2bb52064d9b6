# N121: with two HLS encoders at one URL, an ended stream resumed

**Found by** independent testers, which are models.

**Symptom.** `stream end` succeeded, and the stream then went live again.

**Cause.** An end discards the runs that started before it. Each change between the two encoders started a run with the time of the change.

**Fix.** A run has the start time of its encoder process, also after a restart of the publisher. An encoder that starts after the end keeps the stream, and the one that still runs becomes its standby.
Otherwise the older one would have taken the stream back.

**Cost.** None.

**Tests.** `TestOperatorsEndAppliesToBothEncoders` and `TestEncoderThatStartsAfterAnOperatorsEndReplacesTheRunningOne` in `internal/ingest/hlspush`. The reproduction with ffmpeg passes.
