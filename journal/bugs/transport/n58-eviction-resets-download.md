# N58: at `max_connections`, a running download was reset instead of an idle connection

**Found by** an independent tester, a model. With `max_connections: 20`, a viewer read a segment slowly while 20 silent connections opened. The viewer's connection was reset.

**Cause.** A connection counted as idle once its last byte was written to the socket, and closing it discards what is unacknowledged.

**Fix.** Eviction skips a connection with unsent or unacknowledged bytes, or with a session's unread request. If 256 candidates are all busy, the new connection is closed. The `portable` transport passed the test unchanged over HTTP/1.1, because its close lets the kernel finish.

**Rejected.** Preferring connections without a session: on an edge that is full of abandoned ones, new viewers would evict each other during their handshakes.

**Cost.** One system call for each candidate, only at the limit.

**Test.** `TestConnectionLimitKeepsAnUnacknowledgedResponse` in `internal/transport/server`.
