# N187: while a listen change waits for a restart, new sessions get the closed port as their backup

**Open.**

**Found by** an independent tester, a model. In a cluster of two edges, the `listen` of one changed and all nodes reloaded. 10 viewers joined the other edge, which was then killed. All had the new, closed port as their backup and stopped. With a third, unchanged edge they failed over.

**Cause.** [The changed edge reports its previous URL](n138-url-before-its-restart.md), so the others count it as down. `ChooseBackup` falls back to an edge that is down if none is healthy, with the URL of the reloaded file.

**Considered, not implemented.** The fallback could return the previous URL while the edge reports it. A session keeps its backup URL, so those sessions would have a closed port from the restart onward, which usually is the longer period.
A complete fix lists both URLs in the multivariant playlist. There was no time to test that with players.

**Workaround.** Change the `listen` of one edge at a time, and restart that edge before the others reload.

**Test.** `TestBackupHasItsRunningURLUntilANewListenAddressApplies` in `internal/node`, an expected failure.
