# N124: the session limit ended both of two simultaneous sessions

**Found by** independent testers, which are models.

**Symptom.** With a limit of one and two joins at most 30 ms apart on different edges, both got 403 for 11 of 60 subjects, and for 54 of 60 with 80 ms between the origins.

**Cause.** The fix of N60 ordered joins by each origin's own estimate of the edges' clocks, which includes its path delay. The two origins chose different sessions.

**Fix.** Joins within 1 s of each other are ordered by the edges' wall clocks, which both origins read alike. Others keep the order of the estimates.
No subject lost both sessions in either mode of the tester's script.

**Cost.** One more number in each report. With skewed clocks, the newer of two joins within 1 s can be the one that ends. The origins can still disagree if the
skew exceeds 1 s and the joins are 1 s apart to within the difference of their path delays.

**Test.** `TestOriginsWithDifferentDelaysEndTheSameOfTwoSimultaneousSessions` in `internal/audience`.
