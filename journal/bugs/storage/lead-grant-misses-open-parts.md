# Lead: a new writer reused the MSN of a part that only the other origin held

**Found by** `TestPartSchedules` in `test/simulation`, seed 63, after another change had shifted its timing. It was not run with real processes.

**Symptom.** The origins did not reach each other, and the standby replaced a late writer. One MSN then named two segments.

**Cause.** The standby held one origin's grant back until the other origin's inventory showed the fence. Inventories omit parts, so it continued 30 ms before that origin's own grant named the open part.

**Fix.** When it replaces a late writer of parts, the standby also waits for the answer to each claim that is in flight to an origin that answers, for at most 3 s.

**Cost.** Such a takeover waits for the slower of two grants.

**Test.** That seed.
