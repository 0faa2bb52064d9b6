# N94: publishers alternated while the common source had no video

**Found by** an independent tester (a model), with real processes.

**Symptom.** Two RTMP encoders lost their video together. The publishers replaced each other every 12 s, and a crashed writer was not replaced for up to 12 s.

**Cause.** Fillers renew no lease, so that a standby with video takes over. Between two sources without video, only the limit on the standby's overdue time decided.

**Fix.** A claim says whether its source supplies fillers. Against such a claim the writer's fillers count against silence, and a disconnection ends the lease at once.

**Cost.** Claims have the optional field `filling`, which the earlier release ignores.

**Test.** `TestFillersKeepTheLeaseOnlyAgainstFillers` in `internal/replication/lease`.
