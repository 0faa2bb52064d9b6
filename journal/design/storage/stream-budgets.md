# Per-stream byte budgets

> Each rendition reserves its playlist's bytes. A large stream is refused and evicts nothing listed.

## Problem

`window.max_bytes` was enforced only by eviction, from whichever rendition held the most segments, down to six. That equalizes
counts, not bytes, so a huge stream shortened a small one: 11 of its newest 30 segments returned 404 on both origins.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Evict from the largest stream | Protects small streams, but the largest is usually the main event, and a hundred small ones could evict its saved segments. |
| An equal share per stream | The share shrinks when a stream starts, which evicts again. |
| Refuse when the held bytes reach the limit | The limit is reached half a minute after the new stream began, and the next upload of any stream is refused. |
| Reserve all 61 retained segments | One 36 MB segment would exceed the default 2 GiB, although 64 MiB is allowed. Streams that worked would be refused. |
| **Reserve the playlist and one more segment, at the peak** | Chosen. Unlisted segments use what is free, and leave the largest rendition first. |

## Details that mattered

- **The declared rate counts.** A still picture before kick-off would otherwise give its room to another stream and be refused at
  kick-off. A declaration that does not fit is ignored, because encoders overstate. The first draft then also dropped the
  earlier declaration that had fitted; it now keeps that.
- **Both ends keep a ledger.** Only origins see all publishers, but only the publisher can answer the encoder. Each report
  returns the origin's reservations, at most a second old. The origin checks again.
- **A file has no rendition until a playlist lists it.** It is refused at once if no rendition of its stream could take it. Otherwise
  the upload that completes the pair is refused.
- **Recovery never refuses.** Segments from the disk or the other origin are recorded even above the limit, so lowering it deletes
  nothing saved. Two publishers that race for the last room can be admitted by one origin each, and both streams then stay. Memory
  exceeds the limit by at most that room. Agreement between the origins would prevent it, but would stop ingest when one is down.

The old model was 20 lines and the new one is about 230. `TestHugeStreamIsRefusedAndEvictsNothingListed` runs the case on real processes.

## Two disk faults found beside it

- `WaitForState` measured its timeout from when the queue was last empty, so on a busy, healthy disk it returned at once. The
  timeout now restarts with each finished batch, and the wait is for the caller's version of the state.
- Any error while reading a segment counted as damage and deleted the file. Errors of the device are now retried and delete nothing.

## The publisher that loses a race

A publisher reserved from a report that was up to a second old, and both origins then refused its segments. Its own reservation covered every later
segment, so the encoder got 200 for as long as it ran. The loss was reported 61 segments later as a full spool, or never if a smaller segment fitted in between.

An origin's refusal is now reported at once, and releases the publisher's reservation. The next report then leads to 507.

| Rejected, by reasoning | Why |
|---|---|
| Retry the refused segment | One oversized segment would stop its rendition until it leaves the spool. |
| Answer the encoder only after an origin has | Ingest would stop while both origins restart. |

The refused MSN stays a hole. If the stream fits again later, its playlists restart after that hole. **Superseded** by [listed-numbers](listed-numbers.md#a-segment-that-loses-the-race-for-the-budget).
