# N5: a delayed takeover omitted media that the standby held

**Found by** an independent tester (a model), with real processes.

**Symptom.** The writer was paused together with one node of each tier. The standby continued one second too late, and reported nothing.

**Cause.** The standby started at most 2.5 segment durations before the present. That bound guards against a wrong clock, but it also counted the time that the takeover took.

**Fix.** The bound counts back from the origin's last delivery. If the origin has measured the writer's clock, it is 6 s wider, which covers a slow link, and whatever it cuts off is reported.
The backlog had the same mistake: its 30 s were shorter than the lease of long segments. It now lasts at least that long.

**Cost.** After a slow takeover the standby publishes more at once, and a player that does not catch up keeps that time as latency.

**Test.** `TestDelayedTakeoverOmitsNothing` in `internal/publisher/sequencer`.
