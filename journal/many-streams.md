# Many streams on one cluster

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

The method is in [sizing](../docs/sizing.md#many-streams). One run each, on a shared machine, with the three changes together:

| | 50 streams, before | After | 200 streams, before | After |
|---|---|---|---|---|
| Delivery delay, p50 | 86 ms | 38 ms | 1,237 ms | 1,020 ms |
| Delivery delay, p99 | 261 ms | 164 ms | 3,555 ms | 2,687 ms |
| Stalls | 0 | 0 | 229 | 50 |
| Watch bytes of one shield in the run | 23 MB | 6 MB | 70 MB | 34 MB |

The guess was that these three dominated. They did not: the CPU use hardly changed, and 200 streams still saturate
10 cores. The rest is spread over the relays' passes (15% of all samples), the decoding of inventories (6%), and the disk
writer with its audit (5%).

Not built, because each changes the protocol or the relay's loop for a load that is not the main job:

- **Passes over changed renditions only.** A pass visits every followed rendition. Events coalesce, so passes use at most one core.
- **Incremental inventories and catalogs.** Each update repeats all 61 entries of every rendition of the stream.

Two scans were removed later: the disk writer keeps a set of pending files instead of visiting all, and a publisher searches its spool for an upload
only after the spool or an inventory has changed. With 25 streams, in three alternating runs on three shared cores, the CPU time of an origin fell from
1.72–1.79 to 1.50–1.54 times that of a shield, and that of the publisher from 1.80–1.95 to 1.63–1.74. They were measured together.
