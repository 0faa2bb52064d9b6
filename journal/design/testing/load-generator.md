# The load generator

> An own client that compares with one shared copy. About 126 µs per viewer-second instead of 570.

## Problem

In the full run, 1,333 viewers share one core with their edge. They receive 616 MB a second and every byte must be verified.
Whatever the generator costs is added to the burst, and so to the delay that it is meant to measure. The budget was a quarter
of a core, which is 187 µs per viewer-second.

## Options

1,333 viewers at the reference load against one edge, each on a core of its own, on a shared AMD EPYC virtual machine. Three
alternating runs of 6 s, CPU µs per viewer-second including the kernel. The first two rows were throwaway programs that only
fetched and verified.

| Client | Verification | Runs |
|---|---|---|
| `net/http`, 64 kB buffer per viewer | SHA-256 of every response | 558 / 571 / 573 |
| The same | Comparison with one shared copy | 226 / 228 / 222 |
| Own client, pooled buffer, playlists parsed once, with all checks and statistics | The same | 126 / 136 / 116 |

The shared copy gains about 340 µs, and the client with the playlist cache another 100. On the rehearsal's machines, where the
cores were shared with the edges, the generators used 1.71 cores for 8 edges: 0.21 per edge.

The first figures for the throwaway programs were 160 to 196 µs, and they were wrong. That is less than SHA-256 alone needs
for 462 kB, and the programs turned out to be fetching 404 pages. They now checked the status and the size.

**The shared copy is filled by whichever response is furthest ahead.** Keeping the first complete response as the reference
would not do: in a burst, hundreds of responses start before the first one ends, and each would need a buffer of its own.
Generating the expected bytes from a seed would be as cheap, but works only for synthetic streams.

**A goroutine per viewer stays.** A socket borrows a buffer only while it has unread bytes, so all viewers of a core read
through the same memory. In a profile, the kernel's copy (19%) and the comparison (13%) lead, and no runtime function exceeds
1%. An epoll loop would make the player a state machine, and would need a second one for TLS.

**No measurable gain** (two runs each on a core shared with the edge; runs of one build differed by up to 47 µs):

| Change | Runs |
|---|---|
| Read buffer of 32 kB | 170 / 170 |
| 64 kB | 189 / 159 |
| 128 kB, kept | 184 / 137 |
| 256 kB | 152 / 150 |
| 128 kB, and `recvfrom` without notifying the scheduler | 141 / 168 |

**One process per edge** instead of one per machine: 1.16 / 1.10 cores against 1.24 / 1.24 for 8,000 viewers on 6 cores. It is
the default of the scale run.

TLS and HTTP/2 cost about 450 µs. Those paths use `crypto/tls` and the HTTP/2 framer of `x/net` as they are, since the
benchmarks can give the generator more cores than the edge.

## What counts

- **The end of a run.** Stopping at once would drop the slowest deliveries, which are the ones in flight. Viewers instead
  finish what is listed, and what they still lack after the delay limit is infinite.
- **The backlog at a join** is up to 3 s old by design. Counting it would put the p99 of any run with churn at 3 s, so it counts as startup.
- **Stalls.** A paused encoder and a hung edge both empty a 3 s buffer without breaking a promise. They are counted under their
  own names, and a test that allows none asserts that itself.
- **A dead server and a paused encoder** look the same when no viewer sees a new listing. Segments are presumed missing only if
  the viewer's requests fail. A frozen playlist shows as a stall.
- **The playlist parser** is not the relay's, so that a mistake in one cannot hide in the other.

`TestPlantedFaultBreaksItsPromise` plants 14 faults in front of a mock origin and requires the matching violation for each.
