# Streams that do not wait for each other

> Give each stream its own lock and timer on the publisher, and remove the scans of all streams under the origin's lock.

## Where the time went

250 small streams of four renditions and 1 s segments beside the reference stream. A publisher, two origins, a shield, two edges and
the generators shared 6 cores, which were 93% busy. The main stream's p99 was 3.4 s. One run, `perf record -g`, inclusive shares:

| Publisher, 2.1 ms for each segment | Share | Origin, 1.1 ms for each segment | Share |
|---|---|---|---|
| The encoder's requests | 18% | Segment files and their fsyncs | 18% |
| Inventories: a request for each stream and origin | 13% | Uploads | 16% |
| Uploads, with HTTP/2 | 15% | Inventories for the publisher, and from the peer | 14% |
| Sealing and signing | 12% | HTTP/2 | 12% |
| Segment files and their fsyncs | 10% | Garbage collection | 7% |
| Sequencer ticks | 7% | Counting unsaved segments, under the lock | 5% |
| Garbage collection | 7% | A scan of all streams every 50 ms, under the lock | 5% |
| Snapshots of the encoder's state, every 2 s | 6% | Catalog and summaries | 6% |

The profile is flat. About a fifth of the publisher's time and 30% of the origin's was under one lock, which at 1,000 streams would
be more than a core each.
