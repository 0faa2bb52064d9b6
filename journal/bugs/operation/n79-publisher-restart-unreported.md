# N79: a publisher kept its old `window`, and `status` asked for no restart

**Found by** an independent tester, which is a model.

**Symptom.** `window.max_bytes` was raised, and every process that `status` named was restarted. `status` then listed no problem, but the publisher refused uploads by the old limit.

**Cause.** A publisher reads `window` and `credentials_directory` only at its start, and only nodes reported such keys.

**Fix.** The publisher's report to the origins has its restart keys, and `status` applies the same check as for a node.

**Cost.** None.

**Protocol.** The report has new optional fields, which older origins ignore.

**Tests.** `TestPublisherReportsItsRestartKeysAndCertificateExpiry` in `test/operations`, and `TestEachFaultOfAPublishersFilesIsOneProblem` in `internal/status`.
