# N211: between the two origins' upgrades, the session limit ended both sessions

**Found by** an independent tester, a model. With one origin on ea79850, a subject that joined twice within one second lost both sessions in 13 and 15 of 30 cases.

**Cause.** That release orders the joins of one second by session ID, and the present one by time. An edge applies both origins' rules.

**Fix.** An origin [delays its rules](n189-session-limit-with-clock-offset.md) also while the other origin's summary is that of the earlier release, and does not count a session that a rule of the earlier form has ended. In the tester's script none of 30 subjects lost both.

**Cost.** None: the earlier release ends the session in its usual time.

**Test.** `TestDeferringOriginAcceptsTheChoiceOfAnEarlierRelease` in `internal/audience`.
