# Lead: the portable transport kept an incomplete HTTP/2 header open

An independent tester, a model, saw such a connection stay open for 61 s instead of 10 s.

**Cause.** net/http applies `ReadHeaderTimeout` only to HTTP/1, so only the idle timeout ended the connection.

**Fix.** The connection follows the frame boundaries of its input. It closes if its first request, or any later frame or header block, is incomplete for 10 s. That costs one timer for each frame.

**Test.** `TestIncompleteHTTP2HeaderIsClosed` in `internal/transport/server` runs on both transports, and failed on the portable one.
