# N36: behind a local proxy, the publisher's status and metrics needed no token

**Found by** an independent tester, which is a model.

**Symptom.** With `--require-token` behind a local HAProxy, a remote client without a token got 200 for `/v1/status` and `/metrics`.

**Cause.** These two paths exempted every loopback peer, although the flag exists because that peer may be a proxy.

**Fix.** With `--require-token` nobody is exempt. A publisher on a public address without the flag still exempts loopback. Exempting only the requests without
`X-Forwarded-For` and with a loopback `Host` was rejected: a TCP proxy adds no header, and the client chooses `Host`.

**Cost.** Local monitoring of a publisher with `--require-token` must send a token, or use `/healthz`. That includes two existing tests, and the testers' scripts for N29 and N30,
which wait for `/v1/status` in their set-up. Both scripts passed unchanged before this fix.

**Test.** `TestLoopbackMonitorNeedsATokenOnlyWithRequireToken` in `internal/publisher`.
