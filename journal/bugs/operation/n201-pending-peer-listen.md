# N201: a reloaded peer_listen was unreachable for new processes and commands

The rest of [N186](n186-reloaded-peer-listen.md).

**Found by** an independent tester, which is a model.

**Symptom.** Both origins got another `peer_listen` and reloaded. Until they restarted, `status` showed them as not reporting, `session revoke` failed, and a restart of the publisher stopped the stream.

**Cause.** Only running processes remembered the previous address. The file named one at which nothing listened.

**Fix.** The behaviour was wrong, not the manual. A node that reloads now listens at the new address too. It keeps the old one until it restarts, so `status` still says that it needs a restart.

**Cost.** Children now move to the new address at the reload, and so reconnect once more.

**An address that could not be bound** stayed closed until the restart. A wildcard with the present port overlaps the node's own listener, so both sockets now have `SO_REUSEPORT` for the moment of the bind.
That needs no replacement of the listener, and so refuses no connection. Any other failure is retried every second, so a port opens when its previous owner releases it.
The tests are `TestReloadedWildcardPeerListenAnswersAtThePresentPort` and `TestReloadedPeerListenOpensWhenItsPortIsReleased`.

**Limit.** While another listener has the port, no program can answer there. The log has a warning.

**Test.** `TestReloadedPeerListenAnswersBeforeTheRestart` in `internal/node`. The tester's reproduction passes. So do that of N186, and that of N242, another tester's find of the same bug with an edge that restarts.
