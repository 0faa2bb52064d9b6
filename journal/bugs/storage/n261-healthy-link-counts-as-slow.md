# N261: a healthy link counted as slow, and the next takeover took 12 s

**Found by** an independent tester (a model), with real processes. The fix of [N176](n176-slow-site-with-two-shields.md#the-second-takeover) had caused it.

**Symptom.** Both encoders sent one segment 1.25 s late, or the operator ran `stream takeover`. Eight seconds later the writer's site, with most shields, was cut off. The surviving edge listed nothing for 12 s instead of 3.5 s.

**Cause.** A late or replaced writer was taken as evidence of a slow link, although neither says anything about the link.

**Fix.** Such an event counts only if the other origin's updates, which cross the same link, were overdue at that moment too. The evidence lasts 30 s instead of 60 s.
With that alone, 2 of 16 runs of N176 had a second takeover again. A takeover for a slow uplink, and a claimant that is behind, therefore count by themselves. Then 20 runs had none.
The tester's reproduction has stalls of 3.4 to 3.5 s in three modes.

**Cost.** A site outage within 30 s of both anomalies together, as after a healed split, or with a standby that is behind, still takes up to 10 s longer on the smaller side.

**Test.** `TestEvidenceOfASlowLinkToTheWriter` in `internal/replication/replica`.
