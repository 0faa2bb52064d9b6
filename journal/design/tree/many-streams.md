# Many streams on one cluster

> Plan one stream at a time. A relay's CPU time halves at 50 streams; many-streams-ingest continues it.

## Problem

The design and the benchmarks assume one stream or a few, but a publisher accepts 256. With 200 streams of four
renditions, three costs grew with the square of the streams or faster:

- Every change on an origin woke the publisher's inventory request of every stream, and each then scanned all streams
  under the origin's lock.
- A node sent its whole catalog 15 ms after every change, so both its size and its rate grew.
- Each pass of a relay copied the snapshot of every listed rendition under the store's lock.

## Options

Built: one notifier per stream, by the hash of its name so that none needs a lifetime; a catalog above 16 KiB waits for
the heartbeat; a listed rendition is not copied. With a few streams the timing is unchanged.

One run each, on 10 cores of a shared machine, with the three changes together:

| | 50 streams, before | After | 200 streams, before | After |
|---|---|---|---|---|
| Delivery delay, p50 | 86 ms | 38 ms | 1,237 ms | 1,020 ms |
| Delivery delay, p99 | 261 ms | 164 ms | 3,555 ms | 2,687 ms |
| Stalls | 0 | 0 | 229 | 50 |
| Watch bytes of one shield in the run | 23 MB | 6 MB | 70 MB | 34 MB |

The guess was that these three dominated. They did not: the CPU use hardly changed, and 200 streams still saturate
10 cores. The rest is spread over the relays' passes (15% of all samples), the decoding of inventories (6%), and the disk
writer with its audit (5%).

## Planning one stream at a time

Passes were assumed to be harmless because events coalesce. A profile at 50 streams showed 37% of a shield's samples in them: every finished
fetch, and every stream's demand once a second, caused a pass over all renditions.

| Option | |
|---|---|
| A minimum interval between passes that grows with the renditions | Rejected unmeasured: backfill advances one step per pass, so a cold start would slow down with the streams |
| **After a successful fetch or a request, plan only that stream** | Built. Failures, announcements and the 125 ms timer still cause a pass, and their rate does not grow with the streams |

Two smaller quadratic costs went with it: a child's blocked fetch woke whenever any rendition was added, and a waiting join built the whole catalog.

Cores per process on 8 shared cores, with a publisher, 2 origins, 2 shields, 2 edges and two viewers per stream. Each stream has four renditions
in 1 s segments, at 0.5% of the reference bitrates. "After" includes the disk writer's set of pending
files and an upload queue that does not scan the spool. With the relay's change alone, at 50 streams, a shield went from 0.59 to 0.32 and an edge from 0.53 to 0.23.

| Streams | | Edge | Shield | Origin | Publisher | Delivery p99 | Stalls |
|---|---|---|---|---|---|---|---|
| 50 | Before | 0.54 | 0.62 | 0.96 | 1.15 | 49 ms | 0 |
| 50 | After | 0.24 | 0.33 | 0.77 | 0.96 | 30 ms | 0 |
| 100 | After | 0.40 | 0.54 | 1.45 | 1.50 | 114 ms | 0 |
| 200 | Before, two runs | 0.78 | 0.89 | 1.10 | 1.78 | 1.1, 4.0 s | 0, 319 |
| 200 | After, three runs | 0.51 | 0.61 | 1.32 | 2.28 | 4.0, 4.0, 1.5 s | 1, 0, 0 |

A relay's cost now grows more slowly than the streams. 200 streams still saturate the 8 cores, and their p99 did not improve. Two of the three
new runs also had failed requests, 145 and 2, while the cold start was still in progress; they were not traced. A segment
is on average 0.5 to 0.6 s old when it reaches an origin, and the two relay tiers add 0.2 to 0.3 s. The publisher and the origins use five of the cores.

Not built:

- **Incremental inventories.** Each update repeats all 61 entries of every rendition of the stream. Encoding and decoding them, and the
  garbage that this makes, are the largest remaining cost on an origin.
- **Incremental catalogs.** Decoding them is 5% of a shield's samples at 100 streams.

## On a slow disk

On 32 cores with about 20% steal time, `ManyCold` with 200 streams had no failed request, but 204 stalls at `e6f3676` and 134 at `7cc6b98`. With its data on tmpfs the latter passed,
and the main stream's worst delay fell from 1.7 s to 203 ms. One run each.
