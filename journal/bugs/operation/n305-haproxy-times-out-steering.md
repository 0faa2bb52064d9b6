# N305: the documented HAProxy answered held steering requests with 504

**Found by** an independent tester, which is a model.

**Symptom.** With two load balancers, so that sessions had a backup, each held steering request got 504 without any fault.

**Cause.** `steering.json` went to the backend with a timeout of 1 s, and an edge holds it for 1.25 s.

**Fix.** The sample sends it to the backend for held requests. The reproduction passes.

**Test.** `TestDocumentedHAProxyWaitsForAHeldSteeringRequest` in `test/routing`.
