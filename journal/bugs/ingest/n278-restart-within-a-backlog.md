# N278: an encoder restart within a backlog lost the new process's segments

**Found by** an independent tester, which is a model. The fix of N255 caused it.

**Symptom.** While the publisher was paused, or down behind the socket unit, an fMP4 encoder was replaced by one with another initialization section. The new process's segments with numbers that the old one had also listed in that time were dropped.

**Cause.** The rule that withholds a name which two encoders send at once compared the times at which the uploads were read. A backlog is read at once.

**Fix.** The rule compares arrival times.

**Cost.** None known. The listener knows the arrival time only of a connection's first request.

**Test.** `TestEncoderRestartWithinABacklogLosesNoSegment` in `internal/ingest/hlspush`.
