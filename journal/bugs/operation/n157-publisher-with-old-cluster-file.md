# N157: `status` missed a publisher with an old cluster file

**Found by** independent testers, which are models.

**Symptom.** An origin moved to a new address, and the publisher missed the reload. `status` showed no problem, and the other origin's crash then stopped the stream.

**Cause and fix.** Publishers did not report their file's digest. They now do, and get the same warning as a node. It costs one field in each report.

**Test.** `TestEachFaultOfAPublishersFilesIsOneProblem` in `internal/status`.
