# K20: joins time out on a full CPU instead of getting 503

**Partly fixed:** a client's first connection is now [closed after 0.9 s](../../design/capacity/budget-model.md#handshakes), and only its retry can time out. It comes from [join-surge](../../design/transport/join-surge.md). With TLS on a third of a core and 150 joins a second, `TestHouseholdOverload` had no timeout in four runs, and 834 to 1,230 of 1,800 viewers had one in three
runs on a busier machine. No watching viewer stalled outside an encoder outage. Four later runs had no timeout.

**Cause.** A 503 can only follow a TLS handshake, which costs as much CPU as a viewer uses in 2 s. Joins that arrive faster than the spare CPU can shake hands must wait, or take the CPU from watching viewers.

**No fix is possible.** The status and `Retry-After` travel inside TLS, so each answer needs its handshake. In the test, 1,000 handshakes cost as much as the whole CPU does in 5.7 s, and 70 viewers use 70% of it.
The last answer therefore takes 19 s, and players wait for 10. Only the watching viewers' share could shorten that, and a stall ranks above an unanswered join. Closing the waiting connections would answer sooner, but without `Retry-After`, and players would retry at once.

**Tests.** `TestFullCPUAnswersEveryJoinBeforeItsTimeout` in `internal/session` shows it with the simulation's model of that cost. The long tests `TestHouseholdOverload` and `TestOverloadOfCPU`
again check for timeouts on a full CPU, marked as failing now and then.
