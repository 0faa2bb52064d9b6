# N35: a restarted node answered a revoked subject before it had the revocations

**Found by** two independent testers, which are models.

**Symptom.** A restarted edge answered a revoked subject's steering requests with 200. Below an origin that had missed the revocation, and that started while the other origin was paused,
it also admitted the subject.

**Cause.** No node knew whether its revocations were complete. Only the routes that need media happened to wait for a parent.

**Fix.** Every node starts as incomplete, and `authorize` holds each request that has a subject. A relay becomes complete with the topics of any complete parent. An origin becomes
complete from the other origin, or from a read quorum of the command's recipients, which are now the first 16 nodes and not only whole tiers.

| Quorum | Either | Or |
|---|---|---|
| Write | All origins | Half of the recipients, including an origin |
| Read | All origins | More than half of the recipients |

An edge counts towards a read quorum only if it has no revocation that the origin lacks. A stolen edge credential can thus delay a lone origin, but revoke or restore nobody.

Two simpler rules were rejected. Waiting for the other origin would stop JWT streams after every cold start with one origin down. Waiting for a fixed time would only move the bug.

**Cost.** Without a read quorum, nodes that start below that origin answer 503 to viewers with a JWT. Nodes that were already running, and streams without a JWT, are not affected.

**Protocol.** A watch has the new topic `complete`. Its absence means true, so an upgraded child works below an older parent.

**Tests.** `TestRequestsWithASubjectWaitForTheRevocations` in `internal/delivery`, and `TestEdgeBelowAnOriginThatMissedARevocationAdmitsNoSubject` in `internal/node`.

**Upgrade.** A live upgrade from ea79850 of seven nodes in four tiers, edges first, was checked at five stages with a JWT stream. At each, every node refused all subjects that had been revoked so far.
