# N130: a new session limit ended a subject's only session

**Found by** independent testers, which are models.

**Symptom.** Two devices overlapped without a limit, and one was closed. A reload set the limit to one 15 s later, and the other got 403.

**Cause.** The origin applied the present limit to all periods of the last 60 s.

**Fix.** It ignores periods that ended before the limit changed. There is no cost.

**Test.** `TestNewLimitIgnoresAnOverlapThatEndedBeforeIt` in `internal/audience`.
