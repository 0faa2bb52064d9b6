# K21: a takeover waited up to 30 s, and a slightly slow encoder was never replaced

**Found by** the project's own analysis ([lease](../../design/storage/lease.md)), which had accepted both.

## One origin down and a slow link to the other

**Cause.** The failed origin may have listed segments of which the running writer has the only other copy. The remaining origin waited 30 s for them, so that no MSN would be used twice.
A tester's attempt from outside did not show the wait.

**Fix.** If the writer still reports and relays answer the origin, it waits 1.5 s, and the grant then [skips](k1-msn-used-twice.md) those MSNs. An origin that nobody answers still waits 30 s, since its grant would reach no viewer.
The first version also skipped after a writer's crash, and directly after an origin's isolation. `TestStandbyTakesOverWhileOneOriginIsDown` and the simulation found both.

**Cost.** Such a takeover skips numbers.

**Test.** `TestOriginLossBesideASlowLinkSchedules` in `test/simulation`.

## An encoder that is less than 1% slow

**Cause.** Ten segments within 1% of real time cancel the deficit.

**Fix.** The lease also measures the slowdown as a median over up to 300 segments. It ends once a slowdown of at least 0.05% has cost 1.5 segment durations, for a standby that has
measured less than a quarter of that slowdown over at least 100 segments of its own.

**Cost.** Claims have the optional field `pace`, which the earlier release ignores. An origin that has restarted objects until it has measured the drift again.

**Test.** `TestSlightlySlowEncoderIsReplacedOnlyByAFasterOne` in `internal/replication/lease`. It was not run with real processes.
