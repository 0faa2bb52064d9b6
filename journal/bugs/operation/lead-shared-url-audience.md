# Lead: `shared_url` could double the audience figures

**Found by** an independent tester, which is a model, by reading the code. Reproduced in a unit test, not with a real player.

**Symptom.** Ten viewers whose requests alternated between two edges, as they may behind one host name, gave a peak of 20 and 1,170 s of watch time instead of 600.

**Cause, fix and cost** are those of the peak in [N83](n83-audience-miscounted.md#the-peak).

**Test.** `TestViewersWhoAlternateBetweenEdgesCountOnce` in `internal/audience`.
