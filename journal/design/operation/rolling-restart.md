# Rolling restart

> A draining edge waits 2 s for a backup. 0 failed requests instead of 33.

**Problem.** Restarting every node in turn under load must cause no stall, and a draining node's children and
viewers must move before it exits.

**The first test proved too little.** It required no stall and no broken promise, and passed. With the drain
removed from the binary it still passed, because failover alone hides a crash from players that have a backup.

Its log showed 33 failed requests with the drain in place. The first edge drained in 3.9 s and the second in
0.9 s. The second edge began its drain the moment the first was ready again, before the first one's load had
travelled through their parent. It saw no backup, concluded that its viewers had nowhere to go, and exited.
A player without failover would have stopped.

| Option | Verdict |
|---|---|
| Tell operators to pause between restarts | `/readyz` would no longer mean that the next restart is safe. |
| Always wait for `drain_timeout` without a backup | The last edge of a cluster would take 30 s to stop. |
| **Wait 2 s for a healthy backup** | Chosen. Load reports travel every 500 ms. |

The test now also requires zero failed requests.
