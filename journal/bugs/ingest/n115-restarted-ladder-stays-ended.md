# N115: an RTMP ladder whose encoders restarted in turn stayed ended

**Found by** independent testers, which are models.

**Symptom.** After `stream end`, each of two connections was restarted in turn, and all their media was discarded.

**Cause.** A new connection joined the run that the other kept alive, and an end applies to a run by its start time.

**Fix.** A joining connection raises the run's start time to that of its first frame. The first new connection therefore restarts the stream, with the renditions of the connections that still run.

**Cost.** None.

**Test.** `TestConnectionThatJoinsAnEndedLadderRestartsTheStream` in `internal/ingest/packager`. The reproduction with ffmpeg passes.
