# N140: a standby of the earlier release reused MSNs during an upgrade

**Found by** an independent tester (a model), with real processes.

**Symptom.** With upgraded nodes and publishers of ea79850, a slow uplink and an origin's crash made 1 to 3 MSNs media on one edge and gaps on another.

**Cause.** The origin granted without the newest records and asked the standby to [skip](k1-msn-used-twice.md) them, which that release ignores.

**Fix.** A claim has the optional field `accepts_skips`. Without it, the origin waits for the records as the earlier release did.

**Cost.** Until the publishers are upgraded, such a takeover is as slow as before. The tester's reproduction passes with both kinds of publisher.

**Test.** `TestGrantSkipsOnlyIfARelayAnswersAndTheClaimantAcceptsIt` in `internal/origin`.
