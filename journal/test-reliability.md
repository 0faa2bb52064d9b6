# Tests that pass on a busy machine

**Problem.** The test of silent and idle connections failed once in CI, for HTTP/2 on the event loop, with "unexpected EOF". It set `HeaderTimeout` to 1 s and
required a healthy request to succeed, beside parallel tests that perform over a thousand TLS handshakes.

**Wrong guess:** that `IdleTimeout` applied before the first request. It does not.

Three copies of the package on one core, under `nice` with `GOMAXPROCS=32`, made the same subtest fail, and two other tests.

## Two faults in the event loop

| Fault | Test that failed before the change |
|---|---|
| The sweep closed a connection whose request had arrived in time and waited for its turn | `TestRequestThatWaitsForItsTurnOutlivesHeaderTimeout`: connection reset |
| An idle HTTP/2 connection closed without GOAWAY, so a client could not know that a request in flight was safe to repeat | `TestIdleConnectionIsClosed/epoll_h2`: EOF |

One rule fixes both: an expired connection gets one more turn, which reads what has arrived and otherwise drains it as a shutdown does.
Skipping queued connections in the sweep would have been shorter, but a client that always has input would then never expire.

## Faults in tests

| Test | Cause | Change |
|---|---|---|
| Five in `transport/server` with shortened timeouts | Parallel tests starved the client | They run alone. Silence and idleness have separate servers |
| `TestServingContinuesWithoutFileDescriptors` | The client dialled again. `http.Transport` discards a connection whose writer is descheduled for 50 ms | One pinned connection, also in three tests with the same assumption |
| Pipelining and all body sizes in `transport/server`: 2 of 6 starved runs with `-race` | The 20 s timeout for a hang covered 3,000 responses, or 5 MB that were still arriving | A timeout per response; 200 s for the bodies |
| `TestEncoderRestartReusesNamesWithOtherBytes`: 1 of 85 runs | The mock stored an aborted playlist after the final one | Separate names: 0 of 127 |
| `loadgen/viewer`: 3 of 10 runs | 500 ms segments in real time, so every pause was a stall | `testing/synctest` over `testutil/memorynetwork`: 0 of 40, in 2 s instead of 49 without the one ffmpeg test, and now also under the race detector |

The runs shared two or three busy cores. The virtual clock needed two things: a delay in the network, or a client that retries without a pause
stops the clock, and no sleep inside `sync.Once`, whose mutex is not a durable block.

The first pinned connection kept `http.Client.Timeout`, which leaves a goroutine per unclosed body with a custom transport. The leak check found it.

**Not changed.** The process tests assert real-time promises and need idle cores. `test/faults` failed on ten oversubscribed cores,
where nodes raised their overload margin to 1.35 s, and passed with `-parallel 1`.
