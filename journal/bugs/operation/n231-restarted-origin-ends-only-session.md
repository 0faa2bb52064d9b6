# N231: an origin that restarted with a new session limit ended a subject's only session

**Found by** following a lead from [N130](n130-new-limit-ends-only-session.md), with real processes.

**Symptom.** Two devices overlapped without a limit, and one was closed. An origin restarted directly afterwards with a limit of one, and the other device got 403.

**Cause.** An edge reports a closed session until it is idle. The origin ignored periods that ended before a change of the limit, but a new process had seen no change.

**Fix.** An origin also ignores periods that ended before its start. The same steps then refused nobody. There is no cost: the other origin, or the previous process, has judged them.

**Test.** `TestRestartedOriginIgnoresAnOverlapThatEndedBeforeItsStart` in `internal/audience`.
