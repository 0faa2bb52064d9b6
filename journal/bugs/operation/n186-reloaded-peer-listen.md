# N186: a reload that changed a tier's peer_listen stopped the stream

**Found by** an independent tester, a model. Both origins, or both regionals, got another `peer_listen` port, and all processes reloaded before those nodes restarted. Viewers got no segment until a parent restarted.

**Cause.** `peer_address` defaults to `peer_listen`. Children, origins and publishers applied it at once and closed their working connections, but the node binds the new port only when it restarts.

**Fix.** If a reload changes both keys of a node, a process keeps the previous address and probes the new one every 250 ms. It switches when the node completes a TLS handshake there. A `peer_address` that changes alone still applies at once.

**Cost.** Four connection attempts a second from each process for each such node that it dials, and up to 250 ms more before it reconnects. If a machine is replaced and `peer_listen` changes too, the old machine stays in use until the new one answers.
A process that starts with the new file, and a command such as `status`, know only the new address: see [N201](n201-pending-peer-listen.md).

**Tests.** `TestChildKeepsItsParentUntilANewPeerListenAddressApplies` in `internal/node`, which fails without the fix, and `TestReloadDefersOnlyAnAddressThatChangesWithPeerListen` in `internal/peeraddress`.
The tester's reproduction passes for origins and for regionals, also when the two nodes then restart in turn.
