# Lead: the origins restored each other's expired rules

**Found by** an independent tester, a model, from the code. Reproduced with two origins in one test process.

**Symptom.** An expired byte-rate rule came back on each origin in turn, in all four rounds, when the other one added a rule to the same topic before its own expiry.

**Cause.** Each origin removes expired rules once a minute, and merged whatever the other sent. The cycle needs a new rule between the two removals, so it lasts under steady churn if their clocks differ.

**Fix.** An origin ignores the expired rules of the other one.

**Rejected.** The same check on every node. Rules only flow down from the origins, so no cycle exists there, and an edge whose clock is two minutes ahead would ignore every byte-rate rule.

**Cost.** An origin whose clock is that far ahead applies only its own byte-rate rules.

**Test.** `TestOriginsDoNotRestoreEachOthersExpiredRules` in `internal/node`.
