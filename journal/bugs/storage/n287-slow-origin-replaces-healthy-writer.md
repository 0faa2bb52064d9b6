# N287: a slow origin replaces a healthy writer just after the other origin has restarted

**Found by** the long promise check, seed 28001, as violations of `nothing-dropped` and `hint-is-listed`. **Open.**

**Symptom.** One origin restarted, and 6 s later the other's links slowed to 100 kB/s. The standby took over from a punctual writer. Viewers got one discontinuity, and lost no media.
With only those two faults, 2 s apart, it happened in 4 of 10 episodes. In one later episode a variant also got a gap, as in [N268](n268-takeover-omits-trailing-audio.md).

**Cause.** The slow origin finds the writer late, and asks the other for its consent. A restarted origin objects to that finding only after ten segments in real time, so that repeated restarts cannot keep a slow encoder on air.

| Attempt | Result |
|---|---|
| The request carries the newest MSNs that the slow origin has heard of. An origin that is two segments further objects | 5 takeovers in 42 episodes. The slow origin had just received a burst of announcements, and its lease was still held as expired |
| The request carries the MSNs that the slow origin holds | 5 takeovers in 32 episodes, which were not traced. `test/simulation` also failed: when one origin is slow and then the other fails, shields skipped MSNs |

Both were undone, because they change the protocol without removing the bug, and a skip is worse than a discontinuity.

**Test.** `TestRestartedOriginKeepsAWriterThatOnlyItsSlowPeerFindsLate` in `internal/replication/replica` is an expected failure.
