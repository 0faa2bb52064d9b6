# N61: the session limit stopped after 65,536 accounts, and `session restore` freed no slot

**Found by** two independent testers, which are models.

**Symptom.** After 75,000 accounts had each exceeded `max_sessions_per_subject` once within an hour, later accounts kept all their sessions. Separately, once enough subjects
had been revoked and restored, `session revoke` reported a full table although nobody was revoked.

**Cause.** A full shard of rules refused every new subject. It kept limit rules for an hour, and lifted revocations for ever.

**Fix.** Each kind of rule has its own bound of 1,024 per shard.

| Kind | When full |
|---|---|
| Session limit | Drops the rule that expires first. If its session plays again beside another, it is ended again |
| Lifted revocation | Drops the oldest |
| Revocation | Refuses the operator's new one, which the command reports |

Letting lifted revocations expire by time was rejected: a node that returns with an old disk would then revoke the subject again. That now needs about 65,000 later restorations.

**Cost.** Up to twice as many rules in `revocations.json`.

**Tests.** `TestFullShardOfLimitsDropsTheRuleThatExpiresFirst` and `TestLiftedRevocationFreesItsSlot` in `internal/audience`.
