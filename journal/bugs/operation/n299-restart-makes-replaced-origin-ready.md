# N299: a restart made a replaced origin ready although it could not reach the other

**Found by** a model, as a lead, and reproduced with nodes in a test process.

**Symptom.** A replaced origin that [cannot copy from the running one](n237-origin-ready-without-the-other.md) was ready after one more restart. Replacing the other origin's disk then loses the audience figures.

**Cause.** Only an origin that started without any figures waited for the copy. Once its own children had reported viewers, its disk was no longer empty.

**Fix.** Until its first complete copy, such an origin writes `audience/v1/incomplete.json` before it saves any figures, and that file counts as an empty disk. Earlier releases ignore the file.

**Test.** `TestReplacedOriginIsNotReadyWhileItCannotReachTheRunningOrigin` in `internal/node` includes the restart.
