# N309: an edge whose link fails in bursts serves playlists that are over 5 s old

**Found by** a tester, which is a model. ea79850 has it too. **Open.**

**Symptom.** An edge's link to its parents was policed to 60% of the streams' rate, and in one mode also down for 1.3 s of every 2 s. For several seconds the edge answered 200 with playlists 5 to 9 segments
behind another edge, and redirected nobody. It showed in four of four runs. A link that is cut completely does not cause it.

**Cause.** The delay of a segment counts from its first announcement on a healthy watch. Each silence is shorter than the isolation timeout of 1.75 s, and restarts that count. The first message of a new watch can itself be seconds old.

| Attempt | Runs that showed it | Greatest lag in segments |
|---|---|---|
| Keep the times of announcements through a silence | 4 of 6 | 8 |
| After a silence, date the next segment by the number of later ones that are announced | 6 of 8 | 7 |
| From a silence until the node has caught up, assume that the stream advances in real time | 2 of 8 | 6 |

The third also isolated a node during a slow reconnect to a restarted parent, and below overloaded parents, which two tests forbid. All three were undone.

**Test.** `TestRepeatedInterruptionsDoNotRestartTheDelay` in `internal/failover` is an expected failure.
