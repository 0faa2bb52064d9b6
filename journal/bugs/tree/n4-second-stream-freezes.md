# N4: one of two streams froze when the origins' sites were split

**Found by** an independent tester (a model), with real processes.

**Symptom.** Each origin received one stream, and a shield reached both origins. One stream fell 40 s behind, and was served with status 200.

**Cause.** A relay fetched the live edge of every stream from its one parent. It alternated between the origins, and each failover quadrupled the late stream's deadline.

**Fix.** A rendition stays with the node that delivered its newest record for as long as the parent has not heard of that record. After at most one failover in each direction, every stream has a source.

**Cost.** None in a healthy tree, where the parent is that node.

**Test.** `TestStreamsOfDifferentOriginsNeedNoRepeatedFailover` in `internal/upstream`.
