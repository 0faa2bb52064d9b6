# N315: `status --check` passed although a publisher reached only one origin

**Found by** a tester, which is a model. ea79850 has it too.

**Symptom.** A firewall kept the only publisher from one origin. `status` listed no problem, and the loss of the other origin then stopped the stream.

**Cause.** The origins copy from each other, so both held every segment. `status` merged what they knew of the publisher, and did not ask whether each of them heard it.

**Fix.** A publisher reports the origins that have not answered it for 5 s. If such an origin itself reports, `status` lists a critical problem.
A second tester found that this also failed `status --check` for 1.4 s after each restart of an origin, so an origin is exempt for its first 10 s.

**Rejected.** Comparing the two origins' lists of publishers. They differ for a moment at each start, and an origin of ea79850 has no such list.

**Tests.** `TestOnlyALastingOriginOutageIsReported` in `internal/publisher`, and a case of `TestEachFaultOfAPublishersFilesIsOneProblem` and `TestPublisherIsNotBlamedForAnOriginThatHasJustStarted` in `internal/status`. Both testers' scripts pass.

**Cost.** Two optional fields in the reports, which ea79850 ignores.
