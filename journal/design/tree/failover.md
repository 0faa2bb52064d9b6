# When to leave a parent

> Leave a parent after fixed timeouts. **Superseded** by failover-by-progress.

This is the first policy. [Failover by progress](failover-by-progress.md) replaced its timeouts.

## The lag rule

Silence and broken connections are easy. A parent that sends heartbeats but no segments is the hard case:
a slow link, a one-way partition, or a parent cut off from its own parents. It must be told apart from a
stalled encoder, and its repair must not cascade down the tree.

**First design:** fail when a watch has announced a segment for 0.7, 1.0 or 1.3 s, by depth. Working through the
worst case before coding showed that these timeouts add up. With a slow origin, shield and regional, the healthy
shield announces at 0.7 s, the healthy regional at 1.7 s, and the edge moves at 3.0 s. The target is 2 s.

**Built:** each range also carries `Newest`, the highest MSN heard of from above. That news passes slow links ahead of
the bytes, so all tiers' timeouts start together. Two conditions keep it from causing useless switches: a fallback
must hold the segment, and whoever holds it must have had 300 ms to send it. Over the partition and trickle
cases of `test/faults` at the reference load, the worst delay was 1.4 to 1.6 s where this rule decided.

## A node's own pauses

A resumed process sees 6 s of silence from every parent, and often closed connections. Special cases for this kept
missing one timer or another, so the policy has its own clock instead, which advances by at most 1.5 update intervals per
update. No timeout can see time in which the node did not run. The same clock makes a starved node patient with its parents.
Ten minutes with 400 ms of encoder jitter and a spinning process on every core gave no failover.

## What was wrong

| Found by | Defect | Fix |
|---|---|---|
| Promise check | A restarted shield chose a cut-off origin and listed an older segment than before its restart | List only when caught up with every watch, for at most 2 s |
| Promise check | Under load, a restarted edge listed only the live edge after its 500 ms, and a viewer skipped a number | List only with the newest nine segments. A first fix gave up after 2 s, and a starved machine skipped again; a timeout may cost time but not an answer |
| Promise check | An edge with blocked output left isolation when its connections timed out, because no watch showed it to be behind any more | Isolation ends only when caught up with a healthy parent |
| Promise check | A cut-off edge left isolation after 4 ms, when its last connection led to a parent that was isolated too. Its viewers stayed 2 s longer | A parent that is not ready does not end isolation while a segment is overdue |
| Promise check | An edge failed over and, in the same millisecond, failed back to a parent that had been cut off for 1.4 s. "Caught up" had meant "as far as this node", which was itself behind | The candidate must hold the newest MSN of any watch, and 3 s must pass after a switch |
| Code review | With a hole at the parent and a stalled fallback, the union of their ranges hid the hole. The node waited at the fallback until it was 30 segments behind | A range counts only if no hole separates it from the newest one |
| 196 nodes on 6 busy cores | Collapse: 3,608 `silent` switches in 25 s, and 38,649 bodies sent for 25,200 stored. Each silence opened another watch, whose handshake and repeated fetches starved the rest further | A parent that answers just after its timeout doubles the silence and connect timeouts, up to 8 times, halving every 15 s |

The wrong guess behind the last row was that the node's own clock covered CPU starvation. It covers a starved
child, not a starved parent. Raising the silence timeout is safe because the lag rule still bounds the delay. It was not
enough: see [failover under overload](overload.md).

Later findings:

| Found by | Defect | Fix |
|---|---|---|
| Promise check | On a 4 kB/s link, the announcement of a segment was queued behind its body. The edge became isolated only 2.5 s after a new watch had connected, and its viewers were 4.8 s late | A body that begins to arrive counts as news of its segment |
| Promise check | A restarted edge waited 1.3 s for a parent that sent at 1 MB/s | A rendition's first segment has the shields' timeout of 0.7 s, since no tier above has anything to repair |
| Promise check | A failback left a blocking fetch at the former parent, which then became slow. The lag rule blamed the new parent, the node moved back to the slow one, and an edge below it failed over too | An overdue fetch at a former parent is repeated at the present one |
| A flaky test | With both watches silent for a moment, nothing was on offer, and a segment inside the parents' range got 404 | The request waits until a parent is ready or the node is isolated |
| Code review | A rendition that the encoder had dropped was requested 8 times a second for 5 minutes | Only announced renditions are requested, and retries back off |
| Code review | The lag backoff outlived a switch for another reason | That switch resets it. A first version included failback, and a node with a slow link of its own made 13 switches a minute instead of 9 |
| Code review | A segment that every parent sent wrongly caused a failover per attempt, without a delay | One `corrupt` failover per rendition until a right segment arrives |

## One stream's fault

Isolation, the lag backoff and the four backfill fetches belonged to the node. One stream that could not be fetched therefore gave all streams 503,
raised their lag timeout to 10 s, and kept cold streams from being listed. All three now belong to the stream.

The health check cannot be per stream, and a load balancer needs it to leave an edge with a slow link:

| It fails when | Problem |
|---|---|
| any stream is isolated | One broken stream takes every edge out of the load balancer |
| every advancing stream is isolated | On a slow link a small stream gets through, so the large one's viewers stay on an edge that answers 503 |
| **that, or a body of an isolated stream has been arriving for over 1 s** | A stream too large for every edge's link fails all health checks. The other streams' playlists are still served |

With backfill limited per stream, 50 cold streams run 200 backfill fetches at once, and no longer yield to another stream's live edge.

## Announcements on a slow link

The endurance test limited all of an edge's parent links to 20 kB/s, and its viewers of whole segments stalled for 2.4 s. An edge that is cut off is
isolated 2 s after its last byte. This one still received bytes, and measured its lag against announcements that were queued behind the same media. With parts,
it holds almost everything that they list, however far behind it is. The fallback's watch is current only until the edge fails over to it.

Each watch message and heartbeat now has the sender's monotonic time, about 15 bytes. The receiver takes the fastest message as zero delay, so no clocks need agree.
A stream is isolated when no healthy watch is newer than two target durations, and a segment's lag includes the time for which its announcement was queued.
Heartbeats keep the watches current during an encoder outage or a slow upload, and the overload margin applies as before. A part's ingest time
was rejected as the measure, without a trial: a slow upload raises it on every edge alike.

Each row is one run of 24 cases: 1 to 3 regionals, 2 to 90 kB/s for 8 s, 20 viewers of whole segments, one stream with parts and one without.

| Model | Cases with a stall above 1 s | Longest stall | Worst delay | Cases with repeated stalls | 2 regionals at 20 kB/s |
|---|---|---|---|---|---|
| Lag from the arrival of an announcement | 15 | 5.77 s | 6.54 s, and undelivered segments | 7 | 2.39 s stall |
| That, or stale announcements | 0 | 0.91 s | 3.26 s | 1 | 0.07 s stall |
| **Lag from the sending of an announcement, or stale announcements** | 0 | 0.53 s | 2.70 s | 0 | no stall |

The lag threshold is still 2.5 target durations, while a player has 2 to 3 in its buffer. A link just below the stream's rate can keep an edge between 2 and 2.5 for
several segments, which may explain the repeated stalls of the second row.

## Failback to a slow parent

A parent behind a slow link looks healthy on its watch, since announcements are small. Failback would hit the same
1.3 s delay every few seconds. A parent left for lag therefore gets a penalty of 10 s that doubles to 5 minutes.
Probing it with a real segment was rejected: it would be a second fetch.

## A restart on a stale parent

In promise seed 9110, a regional restarted on a shield that was cut off from the origins, and listed two subtitle segments fewer than before its restart.

| Cause | Fix |
|---|---|
| A cold rendition was listed after 2 s even if a watch held more. The wrong guess was that 2 s covers a failover | The timeout only fixes the MSN that the head must reach. Until then a reload is held, and gets 503 after 3 s. Without any timeout, a node that is always one segment behind would never list |
| `not_ready` is a planned switch, so the live fetch stayed at the cut-off shield until its deadline. For 2 s segments of a loading stream, that was 1.8 s after the switch | The fetch moves at once if the former parent is unready and lacks a record that the new one holds. Aborting on every planned switch would fetch bodies twice after a failback |
| Found in the code: the stale window was listed at once if its backfill ended before the fallback had announced the rendition | With an unready parent, the node waits up to 2 s for a watch that is connecting or loading |

A parent stays ready for the first 2 s of its cut-off. A child that restarts within that time can still list its window before the fallback has
answered. Waiting for the fallback of a ready parent would delay cold streams in a healthy tree, and was not tried. [It is now done](../storage/listed-numbers.md#a-restart-below-a-parent-that-looks-ready).

On four cores of a shared machine, `test/faults` failed in two of three runs with these fixes (the first run lacked the third fix): in `TestColdFailoverDoesNotCascade` twice, while the
nodes logged overload, and in `TestOneParentPerTierFails/sends_slowly/staggered` once. The failing runs took 239 and 219 s, and the passing one 160 s, which suggests a lack of CPU time
but does not prove it. In two alternating runs per version, both tests passed, with worst delays of 805 and 860 ms before the fixes, and 899 and 812 ms after. Seed 9110 was not replayed.
