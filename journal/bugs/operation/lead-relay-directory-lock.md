# Lead: relays did not lock their data directory

**Found by** an independent tester, which is a model, by reading the code. Reproduced in a test.

**Symptom.** Two edges started with one data directory, although the manual says that only one process can use it. Each would overwrite the other's revocations.

**Cause.** Only an origin's segment store and a publisher's spool took a lock.

**Fix.** Every node locks its data directory at its start.

**Cost.** A relay no longer starts if it cannot create or open its data directory.

**Test.** `TestTwoRelaysCannotShareADataDirectory` in `internal/node`.
