# Startup time, and an answer for every join

> Catch-up yields to joins, and old requests are answered first. A cold edge's startup p99 is 1.4 to 1.6 s instead of 2.1.

**Problem.** With 1,000 joins a second, a cold edge's startup p99 was 2.1 to 2.5 s against a target of 1.5. On a full edge, joins timed out
instead of getting 503.

## Where the time went

A trace of every request showed the join itself at a p99 of 1.6 s, and the first segment at 0.6 s. A line of 90 ms needs about eleven round
trips, or 1.0 s, whatever the server does. The rest was a queue for the CPU: the handshakes of late viewers waited behind the second and third
segments of early ones.

A handshake with a refusal cost about 1.3 ms: 0.55 in `crypto/tls`, 0.13 in garbage collection, and most of the rest in the kernel. It was not
the 1.9 ms of cryptography that we had assumed.

| Step, on 3 shared cores with OpenSSL | p99 with admission off | With admission |
|---|---|---|
| Before | 2.06 s | 2.07 s |
| [Cheaper turns](cache-misses.md), cached ticket keys, one growth of the handshake's stack, a [larger GOGC](edge-memory.md), and catch-up segments that yield | 1.28 s | 1.65 s |
| Held joins resume oldest first | | 1.35 to 1.61 s in five runs |

The parts of the second row were not timed separately. The third was a bug: each resumed join went to the head of the queue, which reversed
their order, and viewers who had joined in the first 300 ms waited 1.2 s.

On the 6 idle cores that the test specifies, with Go's cipher, three runs gave 1.36 to 1.46 s, 1.25 to 1.31 s for adaptive viewers, and
0.95 to 0.99 s with admission off. The difference is admission's slow start.

## Answers

| Finding | Change |
|---|---|
| 1,570 refused clients, each told to wait at most 60 s, need about as much of 0.35 cores as the viewers leave | Each refusal reserves a time in one schedule, whose rate follows the spare CPU |
| A held join's answer waited behind other joins that only asked again. 65 and 362 clients timed out | Held requests have their own class, oldest first, with a viewer's weight after 3.9 s. None timed out in four runs |
| After a pause, viewers who refill their buffers kept the loop busy | A segment that is not the newest shares the CPU with joins while its viewer has spare buffer |
| With plain HTTP and 3,000 clients that retry without pause, timeouts caused reconnections, and the edge answered nothing for 10 s. Four of four runs failed | A request that is unread after 2 s gets a fifth of the CPU unless viewers are late, and is dropped if its client has left. Two of two runs passed |

**Wrong guesses.**

- Overdue catch-up segments first got half of the CPU even while a viewer with less slack waited.
- We blamed the last finding on accepting before the other joins. Accepting in turn was worse, with 20,000 timeouts: the clients then waited in the
  listener's backlog, where nothing measures their age.
- The fifth first ignored late catch-up segments. Viewers fell 2 s behind, and in one run there were 422 switches to lower renditions.

**Open.** On 0.2 cores, 16% of the process runs outside the event loop, so the edge admitted up to 131% of its measured capacity, without a stall.
An edge answers about 1,100 TLS joins a second per core, and faster arrivals time out. With OpenSSL, `TestOverloadOfCPU` offered 4,200 instead of 3,200
to 0.4 cores, and a third timed out in an early run.
