# K16: a retired credential kept its open connections

**Found in** the [journal](../../design/operation/credentials.md), and reproduced by an independent tester, which is a model.

**Symptom.** An edge that kept its old bundle through `rotate add`, `activate` and `retire` went on receiving the stream.

**Cause.** Certificates were checked only in the handshake.

**Fix.** After a reload, a server closes the connections of the clients that it no longer trusts, and a client closes its connection to such a server.

That alone would close every connection of a healthy cluster at `retire`, because all of them began with old certificates. Every node would fail over at once, and the
writer would release its lease. After each reload, the client therefore sends its present certificate with a signature of the connection's exported keying material, and the
server answers with its own. Each end judges the newest certificate that the other has proven. A proof is useless on another connection, in the other
direction, or for another name or role.

**Cost.** One small request on each connection after a reload. A client keeps a retired server that does not answer it for up to 5 s more.

**Protocol.** `POST /v1/credentials` is new. An older peer proves nothing, so `retire` closes its connections once, and it reconnects if its bundle is current.

**Tests.** `TestConnectionOfARetiredCredentialCloses`, `TestRotationOfBothEndsKeepsTheirConnection` and `TestProofIsValidOnlyForItsConnectionDirectionAndSubject` in `internal/peer`,
and `TestRetireClosesTheConnectionOfAnOldBundle` in `internal/node`.

**Upgrade.** During a live upgrade from ea79850 of seven nodes, a whole rotation with three nodes and the publisher still old caused two failovers. After the upgrade it caused none. A viewer played through both with no promise broken.
