# Lead: the survey before a grant missed distant nodes

**Found by** a review of the code (by a model), and reproduced in a test with real connections through a proxy that delays them.

**Symptom.** A node that the origin had no connection to, and whose round trip exceeded 200 ms, never answered within the 600 ms of a small tier. The grant then ignored its newer records, or skipped numbers needlessly.

**Cause.** The TCP and TLS handshakes took two of the three round trips, and counted towards the timeout.

**Fix.** Each completed handshake restarts that node's timeout, for at most 600 ms in all. That covers round trips of up to 400 ms. A hung or lost node still costs one timeout.
Keeping a connection open to every node was rejected by reading: a restarted origin, which needs the survey most, has none yet.

**Cost.** A distant or overloaded node can delay a takeover by up to 600 ms more for each survey.

**Test.** `TestSurveyReachesADistantNodeWithoutAConnection` in `internal/origin`.
