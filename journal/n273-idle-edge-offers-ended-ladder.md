# N273: an idle edge offers the ended broadcast's ladder to a join of the next one

**Open.** Found by `TestPromisesHoldOverRandomBroadcasts` with seed 1, in two runs of two. There was no time for a fix or for a shorter test.

**Symptom.** A broadcast ended, and 130 s later one with another ladder began. Its only rendition had the name of one from three broadcasts earlier. Two joins on one edge, 2 s after the first upload, got the ended ladder.

**Cause.** Not traced. The shields had the new rendition after 0.4 s, and a regional began to follow it only at the join, so the edge probably answered from what it still held.

**Test.** `SEGRELAY_LONG=1 SEGRELAY_SEED=1 SEGRELAY_BROADCASTS=5 go test -run RandomBroadcasts ./test/promise` fails after about 6 minutes. It has no expected-failure marker.
