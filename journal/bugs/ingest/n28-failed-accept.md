# N28: one failed accept closed the ingest port for good

**Found by** an independent tester, which is a model.

**Symptom.** After one injected ENOBUFS from `accept4`, the publisher kept running with its port closed, and logged nothing.

**Cause.** `net/http` retries only the errors that it deems temporary, and the result of `Serve` was discarded. By the code, the peer port, the admin port,
the tree page and the portable transport had the same fault. The event loop and the RTMP and SRT ports already retried.

**Fix.** `listener.RetryAccept` retries every error but the listener's own close after 100 ms, with a warning. Every `http.Server` of the product
accepts through it, so `Serve` returns only at shutdown.

**Cost.** None.

**Test.** `TestIngestPortSurvivesAFailedAccept` in `internal/publisher`. The error was not injected at the other ports.
