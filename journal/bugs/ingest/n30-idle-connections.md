# N30: idle connections without a token locked the encoder out

**Found by** an independent tester, which is a model.

**Symptom.** With 8,192 connections that were idle after one `GET /healthz`, an encoder with a valid token delivered nothing for 45 s.

**Cause.** The HTTP and RTMP ports stopped accepting at their limit, and evicted nothing. The peer and admin ports had no limit at all.

**Fix.** All four use `listener.Listener`, which always accepts, and keeps two pools.

| Pool | Limit | Evicts |
|---|---|---|
| Anonymous | 4,096, and at most an eighth of the file descriptors | The oldest connection of the IPv4 address or IPv6 /64 that has the most |
| Authenticated: one request or RTMP command has passed authorization | 8,192 | The connection that has been silent longest |

With one pool and eviction by age, a client that connects quickly would evict an encoder during its TLS handshake. The second limit
covers a client that leaks authorized connections.

**What remains.** A new connection can be evicted before its first request if 4,096 others arrive in that time from its own address, or each from a different one.

**Cost.** An eviction scans its pool.

**Tests.** `TestIdleConnectionsWithoutATokenDoNotBlockAnEncoder` in `internal/publisher`, and the order of eviction in `internal/listener`.
The RTMP, peer and admin ports were not filled.

The testers' script waits for `/v1/status` without a token, which `--require-token` now refuses, so its set-up fails. A copy that waits for `/healthz`, and is otherwise unchanged, passes.
