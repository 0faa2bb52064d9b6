# N90: 901 edges gave the regionals 9 to 16 children each

**Found by** independent testers, which are models.

**Symptom.** Whenever the division had a remainder, some parents were far below the mean. With 3 regionals and 4 edges, one had no child.

**Cause.** The matching had an upper limit for each parent, and no lower one.

**Fix.** If the first matching is uneven, the spare capacity is taken from the emptiest parents, one each, and a second matching fills all of them.

**Cost.** Some nodes of such a cluster get another parent when they are upgraded, and their ranking takes two matchings. A tree that was even is unchanged.

**Test.** `TestChildCountsDifferByAtMostOne` in `internal/topology`.
