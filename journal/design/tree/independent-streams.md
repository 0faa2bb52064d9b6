# Streams that do not wait for each other

> Give each stream its own lock and timer, spread the streams over connections, and remove the origin's scans. A publisher on 8 cores carries 600 streams of 1 s segments, but not 1,000.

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

## Changes

| Change | What it gained |
|---|---|
| [One log](../storage/append-only-log.md) | Segment files took 18% of an origin and 10% of the publisher. The log takes 2% and 3%. |
| A lock and a timer for each stream of a publisher. A grant wakes only its own stream | The scan was 1.4%. The rest is waiting, which was not measured alone. |
| An origin's tick visits the streams that changed or are due, and the changed streams are a list in version order | The tick fell from 5% to 0.9%, and the list takes 0.2%. |
| Eviction for `window.max_bytes` takes the largest rendition from a heap | Not measured: no run reached that limit. |
| 32 streams for each connection to an origin, with the two rows below | With 1,000 streams on 6 saturated cores, an origin received 1,570 segments a second instead of 570. |
| At most 8 snapshots are written at a time | In that overload, they had taken 19% of the publisher, and now take under 1.4%. |
| The count of unsaved segments releases the lock, and is reused for 2 ms per stream. A signed record is not decoded again. Records share their epoch's name | Not measured alone. |

The shares come from profiles of different runs, with 250 streams before and 300 after. No change was timed alone from end to end.

**The wrong guess** was that locks and fsyncs were the limit. Without them, 1,000 streams collapsed on a publisher that was 83% busy: it
sealed everything, and uploaded 460 segments a second. An HTTP/2 connection writes one request at a time. The likely mechanism is that each
handoff of that turn queues behind thousands of runnable ingest goroutines, so the connection's rate is one over the scheduling delay.

The disk is the only resource with priorities: a batch takes the renditions with the shortest queues first. They need no setting.
Nothing ranks the streams for the CPU, so an overload delays the main stream as much as the others.

## Results

32 virtual AMD EPYC cores: 8 for the publisher, 4 or 5 for each origin, 3 or 4 each for a shield and an edge, and the rest for the generators.
All share one disk. Each small stream has four renditions at 0.5% of the reference bitrates, and two viewers on average. The main stream's p99 is
its worst segment in 12 s.

| Code | Other streams | Main stream's p99, ms | Publisher, ms for each segment | Origin |
|---|---|---|---|---|
| Before | 0 | 38 | | |
| Before | 250 | 126, 91, 54 | 3.3, 3.1, 2.8 | 1.6, 1.5, 1.4 |
| First four changes | 0 | 28, 42, 31 | | |
| First four changes | 300 | 92, 38, 63 | 2.9, 2.9, 2.8 | 1.2, 1.1, 1.1 |
| First four changes | 1,000, 300 of them watched | 15,351 | | |
| All | 600 | 380 | 2.2 | 1.0 |
| All | 1,000, 300 of them watched | 3,811, 6,107 | Saturated, 3.6 and 5.1 GB | 1.3 and 2.1 GB |
| All, on a contended host | 0 | 58, 46, 44 | | |
| All, on a contended host | 300 | 449, 208, 411 | 3.5, 3.4, 3.5 | 1.4, 1.4, 1.4 |
| All, on a contended host | 1,000 of 2 s segments | 4,186 | | 1.7 |

In the last two rows the virtual cores waited 216 to 655 s for the host's in each run. They waited under 5 s in the runs of the first five rows,
and 24 to 35 s in the next two. The final code therefore has no clean measurement with 300 streams, and these rows do not rule out that the last changes made it slower there.

The old p99 of seconds was mostly the saturation of six shared cores. On such cores, 300 streams still give 1.4 s.

## What stands in the way

4,000 segments a second on 8 cores allow 2 ms each with no slack, and that is what they cost. The profile stays flat. In the overload:
the encoder's two requests for each segment 25%, HTTP/2 uploads about 15%, garbage collection 14%, sequencer ticks 13%, sealing and signing 10%, inventories 8%.
The next steps would be one request for a batch of uploads and one inventory watch for each connection, which change the protocol; records that
share their multivariant playlist; and the snapshots in the log. A relay still visits every rendition in each pass.
