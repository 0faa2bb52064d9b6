# N108: a neighbor forwarded the lost edge's viewers to itself

**Found by** independent testers, which are models.

**Symptom.** One machine was lost in a full network. 7 of the 20 viewers whom its neighbor had to forward got 503 `reserve-full`, although two edges had room for 80.

**Cause.** The address moved after 0.6 s, but the edge counted as down only after 1 s.

**Fix.** The neighbor counts it as down from the arrival of the address ([N107](n107-joins-loop-at-neighbor.md)), and updates its router before it resets the viewers' connections.
The same case now has 20 redirects and no refusal. There is no further cost.

**Test.** That of N107.
