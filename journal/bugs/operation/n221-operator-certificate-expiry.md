# N221: the operator's certificate expired without a warning

**Found by** an independent tester, which is a model.

**Symptom.** With two days left in `operator.pem`, `status` had no problem. After the expiry, no command could reach a node.

**Cause.** Nodes and publishers report their own expiry. The collector never read that of the bundle with which it connects.

**Fix.** It applies the same two conditions to that bundle. There is no cost. No alert covers it, because no server holds the file.

**Test.** `TestCollectorWarnsBeforeTheOperatorsCertificateExpires` in `internal/status`. The tester's reproduction passes.
