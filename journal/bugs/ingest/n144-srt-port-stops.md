# N144: one failed receive call stopped the SRT port for good

**Found by** an independent tester, a model. After strace made one receive call on the SRT socket fail with ENOMEM, the connection timed out and no encoder could connect again. `/healthz` stayed 200, and nothing was logged.

**Cause.** The library's listener ends its read loop at any error but a timeout, and then returns that error from every accept. The publisher retried the accept without a log line. [The fix for the TCP ports](n28-failed-accept.md) had assumed that this retry was enough.

**Fix.** After an error the publisher logs it, closes the listener, and binds the same port again every 100 ms until that succeeds.

**Cost.** The open SRT connections end, and their encoders must reconnect. The library accepts no socket from its caller, so the single receive call cannot be repeated.

**Test.** `TestListenerAcceptsAgainAfterAFailedReceive` in `internal/ingest/srt`.
