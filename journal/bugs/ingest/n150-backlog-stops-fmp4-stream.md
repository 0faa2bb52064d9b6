# N150: after a long backlog, the publisher discarded a running encoder's files

**Found by** an independent tester, which is a model.

**Symptom.** ffmpeg had run for 8 s, and the publisher was down for 12 s behind a held socket. Every later segment was withheld for lack of its initialization section.

**Cause.** The encoder's age is estimated from its first playlist, which was taken to be current although it had waited for the whole outage. The encoder then seemed younger than the stored files.
For the same reason, a stream that the operator had ended resumed.

**Fix.** The kernel reports how long a connection has waited. Each source's first playlist dates from the arrival of the stream's oldest queued upload, because none has been missed since.

**Cost.** One system call for each connection in the first 5 s.

**Tests.** `TestBacklogLongerThanTheEncodersAgeKeepsItsFiles` and `TestOperatorsEndAppliesToABacklog` in `internal/ingest/hlspush`. The reproduction with ffmpeg passes.
