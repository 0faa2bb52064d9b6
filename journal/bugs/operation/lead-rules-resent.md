# Lead: each rule resent its shard, and each probe all rules

**Found by** independent testers, which are models. They measured 41 MB to three edges in a 10 s outage with 55,000 revocations. Reproduced in a test with as many.

| Event | Bytes on one watch before | Cause | Fix |
|---|---|---|---|
| One new rule | 62,110 | A topic held a whole shard | A topic holds one bucket of about 64 rules or fewer |
| A new watch, such as a probe of another parent | 3,928,924 | Its first message holds every topic | The watcher sends a digest of its revocations and of its limits, and the node omits the group that is equal |

One new rule now takes under 10,000 bytes, and a new watch carries no rule.

With buckets, a node may receive a new revocation before the restoration that made room for it. The limit of 1,024 per shard therefore applies only to the operator's command, and nodes accept twice as many from each other.

**What remains.** A watcher whose rules differ at all gets the whole group.

**Cost.** Both ends hash their rules when a watch opens, and a full table has up to 2,048 topics instead of 64.

**Protocol.** Older nodes ignore the digests, and read only the first element of a topic's name.

**Tests.** `TestNewRuleDoesNotResendItsShard` and `TestWatchDoesNotResendTheRulesThatAChildHas` in `internal/node`. A first version, which also waited for the
transfer of all rules and counted the watch's other traffic meanwhile, failed under the race detector on busy cores.
