# N343: `status` confused two credential generations with one number

**Found by** an independent tester, which is a model.

**Symptom.** `authority.pem` was restored from before a `rotate add`, the step was repeated, and an edge missed the second distribution. `status` listed no problem, although `activate` would isolate that edge.

**Cause.** Generations were compared by their serial numbers alone.

**Fix.** Nodes and publishers also report a digest of their authorities' public keys, which `status` compares with the operator's. There was no failed attempt.

**Cost.** Reports have the optional field `authorities`. A node of ea79850 is still compared by its numbers.

**Test.** `TestGenerationWithTheSameNumberAndAnotherKeyIsCritical` in `internal/status`. The tester's reproduction passes.
