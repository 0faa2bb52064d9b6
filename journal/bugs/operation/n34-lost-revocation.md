# N34: a confirmed revocation was lost when an origin was replaced

**Found by** an independent tester, which is a model.

**Symptom.** One origin was paused during `session revoke`. Ten seconds later the other was replaced with an empty disk. Both origins and a new edge then admitted the subject.

**Cause.** An origin copied revocations only from the other origin, and only once a minute. The command also reported success when a single node had the rule.

**Fix.**

- An origin applies the rules on its watch of the other origin, so it has them as soon as it resumes.
- It also compares digests with the command's other recipients at its start and every 10 s, and copies what differs. Edges are no source, because they face the public.
- It is not ready before the first copy is on its disk, because the operator then replaces the other origin.
- The command succeeds only with a [write quorum](n35-served-before-revocations.md).

**Cost.** The command fails while both origins, or one origin and most other recipients, are down. It still takes effect below the nodes that answered.
An origin makes up to 15 small requests every 10 s, and a hung recipient delays its readiness by the 3 s of the handshake's timeout.

**Tests.** `TestRunningOriginLearnsARevocationThatOnlyTheOtherOriginReceived` and `TestLoneOriginCopiesRevocationsFromTheShields` in `internal/node`.
