# Event loops inside a Go process

> Event loops that yield and leave a shared core. With the next two, 105 µs per viewer-second instead of 313, for plain HTTP on loopback.

**Problem.** A burst wakes every viewer at once. `net/http` pays goroutine switches per request and, with HTTP/2, per frame. Loops
avoid that, but share the process with heartbeats and upstream fetches, sometimes on one core.

Figures are from `bench compare` with 1,300 viewers on 2 cores of an AMD EPYC virtual machine, three alternating rounds. Each variant
changed one line. Commit 0ec8421 has most of them as `TUNE_*` environment variables.

## What each step gains

| Step | Plain, µs per viewer-second |
|---|---|
| `baseline` (`net/http`, BBR) | 313, 258, 318 |
| Loops and [zero-copy sending](send-path.md), BBR | 233, 181, 224 |
| [No pacing](congestion-control.md) for nearby peers | 108, 91, 105 |
| The last without zero-copy sending (an earlier run) | 191, 186, 183 |

## One of two cores was idle

The CPU target was met, but p99 through the tiers stayed at 0.6 times Varnish's. A burst should take 65 ms and start 10 to 15 ms after
the upload, yet p99 was 104 to 113. We first blamed fsync and the hops. A per-core timeline from `perf record` showed something else:
in about a quarter of the bursts, one core did most or all of the work, for up to 162 ms, while the other was idle. The p99 is the
worst burst. Our reading is that Linux wakes both threads on one core and does not separate them; Varnish's 200 threads hide that.

Each loop now publishes its core every millisecond. If two match, one excludes the occupied cores from its affinity and restores it
at once. Both cores then worked in every traced burst. Permanent pinning was not built: edges that share a machine would collide.

| Variant at d7c55df | p99, ms | p99 upload to listing, ms |
|---|---|---|
| Default | 93, 79, 85 | 46, 38, 40 |
| No migration | 115, 131, 118 | 53, 41, 41 |
| 16 waiters a turn instead of 1,024 | 109, 89, 84 | 94, 72, 59 |
| Varnish | 238, 175, 212 | 86, 27, 52 |

## Order and rate of waking

We began with 16 waiters a turn, so that early segments interleave with late playlists. That helps the median by a few milliseconds,
but p99 is the end of the burst, whatever the order. Earlier runs, before migration, p99 in ms:

| Variant | Runs |
|---|---|
| 16 a turn, by rendition | 627 (the host was busy), 110, 89 |
| 2 a turn | 136, 114, 121 |
| All at once | 143, 102, 80 |
| 16 a turn, renditions in rotation | 138, 129, 98 |

Sending playlists first halves the time to listing, and should overlap the round trips of distant viewers, so the bound is 1,024.
Waiters are not released at the link's rate: the limit on unsent bytes already bounds what they queue.

## Sharing the processor

A test keeps a loop busy on one processor with 100 µs calls, and counts them until a goroutine whose pipe became readable runs.

| Loop | Calls |
|---|---|
| Never yields | 165 |
| `runtime.Gosched` every millisecond | 96 |
| Parks in the runtime's network poller every millisecond | at most 20, which the test asserts |

`Gosched` does not help, because the scheduler takes the loop from the global queue before it polls the network. Yielding has no
measurable CPU cost (93, 98, 98 µs against 92, 106, 110), and lowers upload to edge p99 from at most 75 ms to at most 40 or 50.
The first version yielded only between turns, and a turn of TLS responses can last 20 ms; it now yields between connections.

Waiting 1 ms in `epoll_wait` before parking made no difference that we could measure (113, 105, 96 µs without it). It stays for edges
whose viewers answer more slowly than the benchmark's, which is a guess.

Eight edges on one 8-core machine used 0.22 cores each with eight loops, and 0.145 with `GOMAXPROCS=1`. So a loop is added only for
each 512 plain or 128 TLS connections.

## TLS handshakes

They run on the loop as coroutines, from a low-priority queue. [tls-overload.md](../capacity/tls-overload.md) has its order.

## Correctness

One conformance suite runs on both engines and three protocols. Two fuzzers compare what the handler sees with `net/http`, and a third
sends arbitrary HTTP/2 frames. h2spec passes 139 of 145 cases (`net/http`: 141). The six are DATA on a closed stream, which RFC 9113
lets a server discard, self-dependent priorities, which it deprecates, and the length of request bodies, which are never read.
