# N187: while a listen change waited for a restart, new sessions got the closed port as their backup

**Found by** an independent tester, a model. In a cluster of two edges, the `listen` of one changed and all nodes reloaded. 10 viewers joined the other edge, which was then killed. All had the new, closed port as their backup and stopped. With a third, unchanged edge they failed over.

**Cause.** [The changed edge reports its previous URL](n138-url-before-its-restart.md), so the others count it as down. `ChooseBackup` fell back to an edge that is down if none is healthy, with the URL of the reloaded file.

**Fix.** An edge reports its URL instead of a hash of it. While it reports itself healthy there, the fallback and content steering use that URL, also on an edge that has restarted and never had the old file.
Once it drains or stops, they use the file's URL.

**Cost.** A session keeps its backup URL. These sessions therefore lose their backup at the restart, like those from before the reload. Listing both URLs would need a third pathway, and was not tried with players.

**Protocol.** The records have their own topic, `edges`, which ea79850 neither sends nor relays.

**Test.** `TestBackupHasItsRunningURLUntilANewListenAddressApplies` in `internal/node`.
