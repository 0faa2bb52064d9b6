# N124: the session limit ended both of two simultaneous sessions

**Found by** independent testers, which are models.

**Symptom.** With a limit of one and two joins at most 30 ms apart on different edges, both got 403 for 11 of 60 subjects, and for 54 of 60 with 80 ms between the origins.

**Cause.** The fix of N60 ordered joins by each origin's own estimate of the edges' clocks, which includes its path delay. The two origins chose different sessions.

**Fix.** Joins are ordered by the edges' wall clocks, which both origins read alike, unless the estimates show an offset between those.
No subject lost both sessions in either mode of the tester's script.

**Cost.** One more number in each report. [N189](n189-session-limit-with-clock-offset.md) has the first attempt, and what remains with skewed clocks.

**Test.** `TestOriginsWithDifferentDelaysEndTheSameOfTwoSimultaneousSessions` in `internal/audience`.
