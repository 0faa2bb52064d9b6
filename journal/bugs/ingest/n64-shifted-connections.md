# N64: connections with one clock stayed up to 2 s apart

**Found by** independent testers, which are models.

**Symptom.** With video and audio on two fMP4 connections with 2 s fragments, the audio led by 2 s for good. After one RTMP connection stalled in its first second, it led by 1.28 s.

**Cause.** `chooseOffset` compared the newest timestamps at one instant, when a connection was partway through a fragment or a backlog. Connections with unrelated clocks had the same error.

**Fix.** Each track relates its timestamps to the time of arrival by its recent frame with the least delay. If two connections disagree while one delivers faster than real time, the join waits
for the end of that backlog, for at most 5 s.

**Cost.** A connection with its own clock that starts with a burst joins about 2 s later. It loses no frame.

**Test.** `TestConnectionsStayInSyncThroughFragmentsAndBacklogs` in `internal/ingest/packager`. All its 14 cases failed before.
