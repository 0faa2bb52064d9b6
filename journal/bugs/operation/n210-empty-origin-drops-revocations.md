# N210: a lone origin with an empty disk dropped the revocations

**Found by** an independent tester, which is a model.

**Symptom.** In a cluster of one origin and three edges, a subject was revoked, and the origin's disk and then an edge's were replaced. That edge admitted the subject, and `status` had no problem.

**Cause.** All origins are a [read quorum](n35-served-before-revocations.md), which assumes that one of them has kept its disk. The origin took its empty set for complete, although the edges had just shown it a rule that it lacked.

**Fix.** An origin that starts without any rule does not complete its revocations while an edge that answers has one that it lacks. `status` reports a critical problem that names those edges.
It asks the edges until all recipients have answered, so the problem also appears if an edge starts later. It still copies nothing from an edge, so the operator repeats the revocations or copies an edge's file.

**Cost.** Until then, edges that start answer 503 to viewers with a JWT. Running edges are unaffected. In a cluster that never had a revocation, a stolen credential of one of the first 16 nodes can cause that wait when all origins start together.

**Limit.** If no edge with the rule runs when the empty origin starts, the origin completes, and only the problem shows the loss. No fix is possible: every copy of the rule is then lost or unreachable, as in a new cluster whose origin must start first.

**A restart of that origin.** One that restarted after only some of the revocations were repeated, or after a new one, no longer counted as empty. The problem disappeared, and an edge with an empty disk admitted the other subjects.
The origin now writes `audience/v1/revocations-incomplete.json` before its first rule, and removes it once every recipient has answered and has no rule that it lacks. Older programs ignore the file.
Checking the edges at every start would need no file, but would let one edge delay any origin that starts. The test is `TestRestartedOriginStillWaitsForRevocationsThatWereNotRepeated`.

**Protocol.** A node's report has the new member `revocation_holders`, which older programs ignore.

**Test.** `TestLoneOriginWithAnEmptyDiskWaitsForRevocationsThatAnEdgeHas` in `internal/node`. The tester's reproduction waits for the replaced edge to be ready, which it rightly is not.
A copy without that wait, which nobody else has checked, got 503 from it and the problem, and 403 after an edge's file was copied to the origin. It gave the same with two origins that both start empty.
