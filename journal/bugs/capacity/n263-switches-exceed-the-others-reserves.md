# N263: switches on an edge without a limit exceeded the other edge's reserve

**Found by** an independent tester, a model.

**Symptom.** One edge had `max_bandwidth`, and the other no limit. The viewers of the second started with the lowest rendition and switched up. When it crashed, 34 of its 44 viewers got `503 reserve-full`.

**Cause.** [The others' reserves](n168-reserve-of-unequal-edges.md) limit joins but not switches, and arrivals with a high variant [locked out the rest](../players/n249-arrivals-locked-out-by-higher-variants.md).

**Fix.** That of N249. In the tester's script all 64 viewers then kept a session.

**Cost.** Switches are still not limited by the others' reserves, so those viewers step down after such a failure.

**Test.** `TestViewersStepDownForAnArrivalThatFitsOnlyAtTheLowestRenditions` in `internal/delivery`.
