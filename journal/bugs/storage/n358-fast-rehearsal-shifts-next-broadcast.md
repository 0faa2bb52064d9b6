# N358: after a broadcast that ran faster than real time, the next one's dates were ahead of the clock

**Found by** an independent tester, which is a model, with ffmpeg without `-re`.

**Symptom.** A rehearsal sent ten minutes in a few seconds, and ended. The dates and timestamps of the next broadcast were 583 s ahead, without a report.

**Cause.** The sequencer raised a run's dates above each rendition's last record, and the packager raised its timestamps above the previous run's, even after the end of a broadcast.

**Fix.** The rule for the dates applies only within a broadcast. No playlist lists segments from both sides of an end. If the dates go back there, the previous broadcast's date ranges are dropped.

**Failed attempt.** Without that last rule, the rehearsal's ad markers were listed in the next broadcast, with dates in its future.
The timestamps also returned to the clock at first, which caused [N381](../ingest/n381-standby-keeps-rehearsal-timestamps.md) and was undone.

**Cost.** None measured. An encoder that reconnects before the stream has ended still continues the earlier dates, because players need them to rise. Timestamps stay ahead until the publishers restart.

**Tests.** `TestOnlyANewBroadcastReturnsToTheClockAfterMediaFasterThanRealTime` in `internal/publisher/sequencer`.
The reproduction passes on real processes.
