# Incremental inventories

> Send only the changed entries. 7.3 to 8.9 ms of CPU per segment instead of 8.6 to 10.8.

## Problem

With 200 streams of four renditions, the publisher and the origins ran out of CPU. Every new segment and every fsync made an origin send all 61 entries
of each of the stream's renditions to the publishers and to its peer. In a profile of `BenchmarkManyStreams` in `internal/origin`, building, encoding and
decoding them took 20% of the CPU time.

## Change

An origin logs, per rendition, the lowest MSN that changed after each version. An answer lists the entries from there on, and names the range before
them, which the receiver copies from its previous inventory. The policies still see whole inventories. A range that does not fit is an error, after
which the receiver asks for everything. A longer delay between answers was rejected, because it would delay `saved_msn` and the repairs.

| CPU time per segment, publisher and both origins, 8 cores, alternating runs | 1 | 2 | 3 |
|---|---|---|---|
| Whole inventories | 10.5 ms | 10.8 ms | 8.6 ms |
| Incremental | 8.9 ms | 7.3 ms | 7.5 ms |

Of the rest, 43% is the disk store: a file and an fsync per segment, and a `stat` of every file each second.

## A wrong guess

Evicting the oldest record seemed to leave all other entries unchanged. The simulation compares each expanded inventory with the whole one, and found the
exception: after a fork, the evicted record may be the one that superseded others, which then reappear.
