# One replicated object

> Each record embeds what its playlist entry needs. One replication path, for 0.2 to 1.5% more bytes.

## Problem

A playable stream is more than its segments. It needs the multivariant playlist, initialization sections,
keys, gap markers and the end marker. ffmpeg sends the first two only once. Each separate kind of object
would need its own fetch path, retention rule, recovery and proof that "listed means deliverable".

## Options

| Option | Cost | Verdict |
|---|---|---|
| Separate objects, referenced by digest | A second coalescing table, reference counts for eviction, one more round trip per hop at a cold start, and a second thing for an origin to recover | Rejected |
| Stream metadata in the watch | Small, but the watch would carry state that the digest does not cover, and a restarted origin would have to get it from somewhere | Rejected |
| Embed everything in each record | 1 to 2 kB a segment: 0.2% of a 6 Mbps segment, 1.5% of a 0.8 Mbps one | Chosen |

With embedding, a node that holds one record can serve everything that the record's playlist entry names.
Gap and end markers are records without a body that take an MSN, so they replicate, persist and fail over
through the same code. The limit is a record of 1 MiB.

The record is JSON, and nodes forward its bytes as received. A binary encoding would save about 20 µs a
segment, four times a second. JSON lets an older node pass on fields that it does not know, with the digest
intact, during a rolling upgrade.

## Segment memory

The bodies are ordinary Go byte slices. The alternative was `mmap` with reference counts, which keeps them
out of the collector's heap goal, but turns every missed or doubled release into a wrong byte or a crash.
Pointer-free slices cost the collector almost nothing to mark, so a low `GOGC` gives the same footprint
without that risk. The transport copies only hot responses into memory that the kernel can send from.

## Forks

"One writer numbers a stream" cannot hold absolutely: an origin and the one shield that received its last
segment can die together with the publisher. Two records then share an MSN. The cache therefore lists a
record only if it continues its predecessor (`Record.Continues`), never replaces a listed one, and resumes
after a fork at the first record with a higher discontinuity sequence. Public names contain a digest prefix,
so the two records have different URLs.

The property test of the cache found one defect: `SkipTo` moved segments from above the head to below it
without applying the byte limit again.
