# N177: a takeover directly after a socket's backlog replayed the outage

**Found by** an independent tester, which is a model.

**Symptom.** A publisher was down for 15 s behind a held socket while its standby published. When it took the stream back at its start, viewers saw those 15 s again.

**Cause.** A takeover finds its position by the times of arrival, and queued uploads had the time at which they were read.

**Fix.** An upload's time of arrival is the kernel's. The first segments wait until no queued upload has been read for 0.2 s, so that the takeover sees the whole backlog.

**Cost.** A publisher with a backlog resumes 0.2 s later.

**Still open** for a publisher that was paused instead of restarted, which the tester saw in one of two runs. The wait of a connection is measured only in the first 5 s. Measuring it always would also delay new
encoders on a busy machine, and there was no time to test that. One run of that mode passed after this change, which proves nothing.

**Tests.** `TestTakeoverDoesNotReplayABacklog` in `internal/ingest/hlspush`, and the expected failure `TestBacklogOfAPausedProcessHasItsDelay` in `internal/listener`. The reproduction repeats 1 s after a failure of the standby, and 0 s with `stream takeover`.
