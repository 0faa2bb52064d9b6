# N78: `status` missed a rotation that had reached no node

**Found by** independent testers, which are models.

**Symptom.** After `rotate add` without a reload, `status` listed no problem. After `rotate activate`, a restarted edge was isolated.

**Cause.** Nodes were compared only with each other.

**Fix.** They are also compared with the operator's bundle, which each collection reads again. A difference is critical, because the runbook's next step would fail. There is no cost.

**Test.** `TestGenerationsAreComparedWithTheOperatorsBundle` in `internal/status`.
