# N237: a replaced origin was ready although it could not reach the other

**Found by** an independent tester, which is a model.

**Symptom.** Between broadcasts, one origin was replaced, and the other's peer port did not admit it. It was ready, with no unsaved segment and no problem in `status`.
The operator then replaced the other origin's disk, and the audience figures fell from 21 sessions to 0.

**Cause.** One failed attempt to copy the figures ended the wait, so that an origin can start while the other is down. It did not tell that case from a blocked connection.

**Fix.** An origin that started without figures is not ready while its copy fails and the other origin evidently runs: that origin watches this one, or a node reports it as its parent.
`status` shows the reason. The origin serves its children meanwhile.

**Cost.** Such an origin retries for 1 s before it is ready without the other, so that those watches can arrive.

**Limit.** An origin that nothing reaches, or whose children all use it, cannot tell a block in both directions from an origin that is down.
No fix is possible: it receives the same in both cases, and it must become ready while the other origin is down.

**Test.** `TestReplacedOriginIsNotReadyWhileItCannotReachTheRunningOrigin` in `internal/node`. The tester's reproduction waits for the readiness that no longer comes.
In a copy that polls `/readyz` instead, which nobody else has checked, it never succeeded in 15 s, and `status` had the problem. Without the block, all 21 sessions remained.
