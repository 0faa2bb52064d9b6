# N177: a takeover directly after a socket's backlog replayed the outage

**Found by** an independent tester, which is a model.

**Symptom.** A publisher was down for 15 s behind a held socket, or paused, while its standby published. When it took the stream back at once, viewers saw those 15 s again.

**Cause.** A takeover finds its position by the times of arrival, and queued uploads had the time at which they were read.

**Fix.** An upload's time of arrival is the kernel's: in the first 5 s, and for 5 s after a connection has waited 0.5 s while none was accepted. The first segments wait until no queued upload has been read for 0.2 s,
so that the takeover sees the whole backlog, and a process that was paused for over 2.5 s claims nothing until then. A connection that stayed open, or [has been idle](n338-persistent-connection-stays-in-the-backlog.md), has no such time for each upload, so a takeover also backdates
media that was read at once after a silence of over 2.5 segment durations.

**Cost.** A publisher with a backlog resumes 0.2 s later.

**Tests.** `TestTakeoverDoesNotReplayABacklog` and `TestTakeoverDoesNotReplayABurstFromAPersistentConnection` in `internal/ingest/hlspush`, and `TestBacklogOfAPausedProcessHasItsDelay` in `internal/listener`.
The reproduction repeats at most 1 s after a restart or a pause, with a failure of the standby or `stream takeover`, and with ffmpeg's `-http_persistent 1`.
