# N315: `status --check` passed although a publisher reached only one origin

**Found by** a tester, which is a model. ea79850 has it too.

**Symptom.** A firewall kept the only publisher from one origin. `status` listed no problem, and the loss of the other origin then stopped the stream.

**Cause.** The origins copy from each other, so both held every segment. `status` merged what they knew of the publisher, and did not ask whether each of them heard it.

**Fix.** A publisher reports the origins that have not answered it for 5 s. If such an origin itself reports, `status` lists a critical problem.

**Rejected.** Comparing the two origins' lists of publishers. They differ for a moment at each start, and an origin of ea79850 has no such list.

**Tests.** `TestOnlyALastingOriginOutageIsReported` in `internal/publisher`, and a case of `TestEachFaultOfAPublishersFilesIsOneProblem` in `internal/status`. The tester's script passes.

**Cost.** An optional field in the report, which ea79850 ignores.
