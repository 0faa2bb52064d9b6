# N201: a reloaded peer_listen was unreachable for new processes and commands

The rest of [N186](n186-reloaded-peer-listen.md).

**Found by** an independent tester, which is a model.

**Symptom.** Both origins got another `peer_listen` and reloaded. Until they restarted, `status` showed them as not reporting, `session revoke` failed, and a restart of the publisher stopped the stream.

**Cause.** Only running processes remembered the previous address. The file named one at which nothing listened.

**Fix.** The behaviour was wrong, not the manual. A node that reloads now listens at the new address too. It keeps the old one until it restarts, so `status` still says that it needs a restart.

**Cost.** Children now move to the new address at the reload, and so reconnect once more.

**Still open.** An address that cannot be bound, such as a wildcard with the present port, stays closed until the restart, with a warning in the log.
A port of another process cannot be opened at all. For the wildcard, the node would have to replace its listener, and restore it after a failure; there was no time to try that.
`TestReloadedWildcardPeerListenAnswersAtThePresentPort` is expected to fail.

**Test.** `TestReloadedPeerListenAnswersBeforeTheRestart` in `internal/node`. The tester's reproduction passes. So do that of N186, and that of N242, another tester's find of the same bug with an edge that restarts.
