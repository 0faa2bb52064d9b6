# Lead: a planted fault was changed to expect another invariant

**Found by** a review of the tests that had changed since ea79850 (by a model).

`plantNoAnswerTimeout` makes a writer count a hung origin until its request times out. It used to delay the takeover by up to 30 s, and so broke "the standby replaces a writer that does not keep up".
Since [K21](k21-slow-takeovers.md), the origin waits only 1.5 s and then skips MSNs. With the old expectation restored, none of 500 schedules breaks that invariant. Seed 1 breaks "all shields list the same record for each MSN, and skip none".

The change stays, and is as strict: without the planted fault, `TestHangDuringTakeoverSchedules` still requires both invariants with the same deadline, and the fault is still detected.
