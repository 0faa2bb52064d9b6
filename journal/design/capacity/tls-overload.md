# Answering every join when TLS handshakes exceed the CPU

> Queue handshakes behind viewers. Every join got an answer. **Superseded** by order-of-service and reservations.

## The problem

`TestOverloadOfCPU/HTTPS` gives an edge 0.4 cores, which carry about 1,000 viewers, and offers it 3,000 at 1,000 a second.
A client waits 5 s for an answer. In four scenarios, 838, 1,279, 21,399 and 0 requests timed out instead of getting 503. The
third run had collapsed: it answered 151 refusals in 40 s and used 25% of the capacity. All figures are from a shared
32-core AMD EPYC virtual machine, whose speed varied by a third between runs.

## The budget

`perf record` of the edge during the first 10 s, in which it used 4.4 CPU seconds:

| Work | Share |
|---|---|
| Sending to viewers | 38% |
| `crypto/tls` handshakes | 28% |
| of which X25519, ML-KEM and the ECDSA signature | 9%, 6% and 5% |
| Garbage collection, half of it scanning the stacks of suspended handshakes | 8% |

With accepting and closing, that is roughly 0.55 ms a connection, against 0.4 ms per viewer and second. So 3,000
handshakes need 1.7 of the 3.2 CPU seconds that pass until the last client's timeout. The load fits, but only if viewers take
less than about 40% during the surge. It was a scheduling problem, with three parts:

- The ramp admitted 350 viewers in 4 s, each of which first downloads three segments. Viewers come before handshakes, so
  they took the CPU for good.
- A handshake's cheap last step queued behind every expensive first step. That doubled the wait, and kept thousands of stacks alive.
- The queue was served in order even when its clients had timed out, and they had queued again. Once it was longer than the
  timeout, all of the work was wasted.

## Options

| Option | Verdict |
|---|---|
| Serve last steps at once, and nothing else | Tried first. Joins still timed out, with 49 to 70% used against 63 to 72%. It shortens no wait for the first step. |
| Hold joins while the queue is longer than 250 ms | **Chosen.** The edge has 60 to 90 viewers until the queue is empty after about 5 s, and then admits the joins that it holds. It ends after 10 s, or a flood would keep the edge empty. |
| A separate queue for first steps | **Chosen.** Later steps stay behind viewers, because after a HelloRetryRequest they are expensive too. |
| Close a queued connection whose client has left | **Chosen.** It prevents the collapse. |
| Newest first | **Chosen only once the oldest has waited 5 s.** With equal timeouts, oldest first lets the largest surge finish. |
| Refuse TLS joins after 750 ms instead of 3 s | Removed. It compensated for the second wait. |
| X25519 without ML-KEM | It would save a ninth of a connection's cost, and give up post-quantum key exchange. |
| Session resumption | Already on. It saves only the signature, and a first visit has no ticket. |
| Keep a refused client's connection open | The edge already does, for 60 s. The load generator closes it, which is the harder case. |
| A `Retry-After` that grows with the crowd | The two present ranges hold the retries to about 100 a second, or 14% of this edge. No timeout came from them. |

The chosen options were measured together. With them no request timed out in any run; the manual of fcbe817
has the figures.

The wait in the queue also counted toward the 10 s header timeout, so the server closed clients for its own slowness. That failed the
conformance test of 520 simultaneous handshakes under the race detector, where they need 5 s of two cores and the loop competes with
hundreds of goroutines. A queued connection now has 30 s, and its 10 s begin with its handshake.

The cost: when 1,200 viewers per core join at 1,000 a second, which fits, the startup p99 rose from 2.3–3.3 s to 1.9–3.7 s, while the joins
that were first refused fell from 0–438 to 0–59 (three alternating runs on one core and on two).

Repeated runs found two more faults:

| Finding | Cause | Change |
|---|---|---|
| Polling viewers used 58% in two runs, with the CPU 55% busy. | A surge that the CPU slowed down looked like a full link, whose rate is remembered for 5 minutes. | There is no evidence of congestion while viewers keep the CPU more than half busy. |
| 146 retries over plain HTTP timed out. | They waited in the backlog (next section) and were then held for 3 s. | The hold counts from the request's arrival. |

## A flood is not load

The CPU's capacity was bytes sent per busy second. A flood of handshakes or joins fills every idle moment, so the capacity fell to whatever the
edge was sending, and it refused joins and switches. The transport now reports the time of connections that have no session,
and at most 15% of the time counts. When a connection gets a session its time is counted after all, because a player that
opens a connection per request really does cost that much.

Wrong guess: that this was safe by itself. Clients that retry without pause on open connections had the same priority as viewers,
so their time was not idle time. With it also left out of the thresholds that select the estimate, 292 stalls followed over HTTPS and 25 over HTTP.
A connection whose last answer was an error now waits in the backlog, and the capped share counts everywhere.

Over HTTP with 0.2 cores, some runs with clients that retry without pause still had stalls. Each option below ran
`TestOverloadOfCPU/HTTP/RetryingWithoutPause` on nine to twelve 8-core machines. The last three were each added to the second alone.

| Option | Runs with a stall | Verdict |
|---|---|---|
| One backlog for viewers and refused clients | 2 of 24 (21 and 13 stalls) | A viewer whose turn ended waited behind up to 3,400 refused clients |
| **A separate backlog for viewers** | 1 of 24 (2 stalls) | Kept for the order of service, which a unit test shows. The counts alone prove nothing |
| Admit a waiting crowd in steps, counting each startup three times | 7 of 36 | No gain. Applied to links too, it let the estimate creep, and a simulated link overflowed |
| Send held refusals from the low-priority backlog | 3 of 48 | In 12 of 48 runs, joins timed out instead of getting 503 |
| Admit up to 9% fewer joins while refused clients use CPU | 3 of 36 | No clear gain, and HTTPS fell to 59% of its capacity |

The first guess was that the shared backlog explained everything. The traces show two other patterns. Short stalls follow an
admission by a second or two. As we read it, a new viewer has one segment, and its next request waits a whole burst of nearly 1 s.
Long stalls follow a fall in the machine's speed: the same viewers took a load of 0.76 and then 1.2, and a lone edge can only keep them.
**Open:** serving viewers in the order of their buffers would address the first. It needs every ready request to be read before any is answered.

Joins that never fetch anything also reserved their bandwidth for 4 s, up to the join limit, which left 2% for switches. A
switch now ignores them. In `TestJoinFloodDoesNotHoldBackSwitches`, 0 of 200 switches were admitted before these two changes.
