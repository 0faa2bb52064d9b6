# N122: an upgrade by the runbook suspended the session limit

**Found by** independent testers, which are models.

**Symptom.** The runbook said "one node per tier at a time", which upgrades both origins while nearly all edges still run ea79850. On those edges, 12 sessions of one
subject with `max_sessions_per_subject: 1` played on, and `status` did not warn. With the origins upgraded last, 11 ended in 5 s.

**Cause.** The fix of N60 changed the edges' samples and the origins' rules, and new edges understand both forms. It relied on the order of the previous upgrade, edges first,
which no current document gave.

**Fix.** The runbook and the changelog give that order. Accepting the old samples was rejected: they lack the playing periods, without which the limit ends the wrong session (N60).

**Test.** None, because no code changed. The tester's control run is the documented order.
