# Lead: the failover backoff never fell while a stream was loading

**Found by** an independent tester, which is a model, by reading. Reproduced on virtual time, and fixed.

**Symptom.** On a narrow link a stream loads for up to 30 s. One failover in that time left its deadline at 4 s and a second at 16 s, however timely the stream had been since.

**Cause.** `settleBackoff` only raised the backoff of a loading stream.

**Fix.** It returns to the factor of a loading stream 2 s after the switch, if the stream advances and no record is late. That is the rule of a loaded stream, so it has no further cost.

**Test.** `TestBackoffOfAFailoverEndsWhileATimelyStreamIsLoading` in `internal/failover`.
