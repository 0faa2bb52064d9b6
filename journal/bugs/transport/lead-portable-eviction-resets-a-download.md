# Lead: the portable transport's eviction reset an HTTP/2 download

**Found by** an independent tester, a model, from the code. Reproduced in a test with real sockets: at `max_connections`, a client got 180,224 of 400,000 bytes and then a reset.

**Cause.** A connection is idle for `net/http` once the kernel has accepted the response. The eviction closed it, and the client's next window update made the kernel discard the rest. The event loop already checked for that.

**Fix.** The eviction skips connections whose socket holds unacknowledged bytes, and closes the new connection if it finds no other among 256.

**Cost.** One system call for each candidate. The macOS variant was compiled but not run, and systems other than Linux and macOS have no check.

**Test.** `TestConnectionLimitKeepsAnUnacknowledgedHTTP2Response` in `internal/transport/server`.
