# N44: a failover to a cold zone behind narrow links took up to 7.6 s

**Found by** an independent tester, which is a model.

**Symptom.** An edge was killed. Its viewers' backup was in a zone without viewers, whose links from the origins had 1.7 times the stream's rate. They fell 6.6 to 7.6 s behind.

**Cause.** The backup and its regionals began to load the stream only when the viewers arrived, and list it only with nine segments of each rendition.

**Fix.** While a session plays, its edge calls the session's other edge every 30 s, and the call counts as demand for the stream. Requiring fewer segments was rejected: it only moves the link rate at which the bound is missed.

**Protocol.** The signed call `follow/STREAM` is new. An earlier release answers 404 and stays cold. [The upgrade](../tree/n43-interrupted-cut-through.md) was tested.

**Cost.** A stream with one viewer is now fetched by two edges and their parents. An edge makes at most 64 calls in 30 s, so one with more pairs of stream and backup leaves some of them to other edges' calls.
A viewer without a backup, such as one behind a load balancer, warms no edge.

**Test.** `TestPlayingSessionKeepsItsBackupFollowingTheStream` in `internal/delivery`.
