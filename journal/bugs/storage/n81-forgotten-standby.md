# N81: `no standby` disappeared when the origins restarted

An independent tester (a model) killed the standby's encoder and restarted the origins in turn. `status --check` then passed, although the stream had no standby.

**Cause.** Only the origins' memory knew that a second encoder had supplied the stream.

**Fix.** An origin's answer to a report names the other sources of that publisher's streams, and the publisher returns them in its next reports. An origin that knows no source of a stream adopts them,
and gives them 5 s to reconnect. Unlike a copy from the other origin or the disk, this also covers a single origin, a restart of both, and a replaced machine.

**Cost.** About 100 bytes per redundant stream and origin in each report. The knowledge is still lost if the writer's publisher and all origins restart together, or while that publisher runs the previous release.

**Test.** `TestRestartedOriginLearnsOfADeadStandbyFromTheWriter` in `internal/origin`.
