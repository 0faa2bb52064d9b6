# A recovery that is slow

> Serve after a bounded time; delay readiness, grants and 404s. No saved segment denied on one core; on half a core some are.

## Problem

Every step of an origin's recovery had a timeout, and after the last one the origin behaved as if it had finished. With two clusters on one
core (seeds 120 and 122 of the promise check), 7 of 30 recoveries ended with copies outstanding. The records show four separate causes.

| Observation | Cause |
|---|---|
| An empty origin answered 404 for the stream, and then for 142 and 155 saved segments | It gave up on a peer that needed 4 to 8 s for its disk. A later 15 s wait only moved that limit. After the peer answered, a segment that was queued for a copy still got 404, and relays denied it because the origin did not offer it. |
| Ready with copies outstanding | Readiness waited only for the fsync of what had arrived, and `unsaved_segments` counted only that. An operator would have stopped the only complete origin. A copy that exceeded 5 s was dropped, so on a link below 600 kB/s, four parallel copies of 750 kB never finished. |
| Two URLs under one number | The publishers replaced each other every 3 s; see below. |
| Relays answered 404 for 47 segments that the intact origin served | After those forks the segments were outside the contiguous range that an origin offers. |

## Options

| Option | Verdict |
|---|---|
| Longer timeouts | Any value is wrong for some link, and delays every start beside a hung neighbor. |
| Serve nothing until the copy is complete | A slow shield that alone holds one segment would stop the broadcast. |
| Report the origin as catching up to its children | They would leave it, but if it is their only parent they still deny what it does not offer. |
| Serve after the bounded time; delay only readiness, grants and denials | Chosen. |

The stages moved from the origin's goroutine into the policy, where the simulation runs them. Time during which the process itself did not
run counts towards no timeout.

A timeout by progress was considered for single copies. It would leave four segments on a shield that trickles while the peer is idle. So the first
attempt keeps its 5 s, the segment then moves to another holder, and only when all are slow does it get 30 s.

Only the copies of a recovery extend the offered range. A hole in a running origin's window is still skipped after 5 s, and offering it would make
the children wait where the origin does not.

## A grant below the saved MSN

The first version granted epochs as soon as it served. In 4 of 10,000 simulated slow recoveries, the peer read its disk for over 15 s. The empty origin
received the oldest segment of a spool, and granted the standby the next number. The peer consented, as a recovering origin always does. The new
records superseded about ten saved segments. An origin now refuses claims until its peer has answered or counts as failed, and 8,000 schedules pass.

A starved run suggested a second path. A grant waits 600 ms for the newest records, and the writer fills the MSNs between an older head and its
minimum with gaps. After an old disk and a slow copy, those gaps would supersede saved segments. The origin now also refuses while it lacks the
newest record that its peer has fsynced.

## Counting copies

Seed 3173305145 showed an origin with 404 fetches, 384 stored segments and no retry. Origins had no retry counter. And while a slow shield
stretched the recovery to 5 s, the window moved on, and the cache, which was filled newest first, refused the oldest copies. It is now filled oldest
first, and a copy that begins and is not stored counts as a retry.

## What remains on a starved cluster

With one core for a whole cluster and its checker (seed 120, 12 episodes), no saved segment was denied and no number was skipped or used twice.
The delay limits and the 3 s until `saved_msn` were missed.

With half a core the cluster cannot carry the stream, and about 700 audits in two runs still got 404. Each was classified from the record:

| Class | Share | Cause |
|---|---|---|
| The number has two records | 54% | The audit asked for the superseded one, after a split or a takeover without consent. |
| Below the start of the node's playlist | 45% | Nearly all on relays, which get only the contiguous range that an origin offers. The origins had skipped holes, probably because the spool dropped segments before their upload. |
| Outside the window, or never reported as saved by its writer | 1% | |

## A wrong guess: backing off takeovers

In those runs the publishers replaced each other every 3 s for minutes. Every upload took longer than the 2 s of silence, and the peer's consent
longer than 600 ms. The guess was that fewer takeovers would mean fewer forks. Commit `a3b939e` doubles both timeouts from the third quick takeover on.

| Six runs each, two clusters per core | Grants | Listed records | Numbers with two records, per rendition |
|---|---|---|---|
| Fixed timeouts | 298 | 7,846 | 288 |
| Backoff | 120 | 8,458 | 395 |

The seeds were 120 and 122 twice, 123 and 124, on a shared machine, and the counts include the schedules' own splits. The takeovers fell, but the forks did not,
presumably because a writer that lasts longer is further ahead on one origin. The backoff would also delay a real takeover, so the next commits removed it.

## A writer that was not silent

In seed 3173305145 one origin could not send, and the other received 250 kB/s. The slow one granted the standby's claim without consent, and the new
writer's gaps superseded segments that the first had listed. This was first judged unavoidable. The record showed otherwise: the origin had stored a segment
of the old writer 72 ms and 273 ms before the grant, in two runs. Only a higher MSN counted as activity, and these were further renditions of a known MSN.

Counting every upload would let a slow publisher keep its epoch while viewers fall behind. With the peer's consent nothing can fork, so that case keeps
the old rule. Without it, any new segment now restarts the silence, which is evaluated after the survey. An upload that is still in flight does not count,
because a publisher that trickles beside a failed origin must be replaced. The table above was measured before this change.

The seed still forked in three of four runs afterwards, each time 2.5 to 2.6 s after the last complete segment: at 250 kB/s, a 750 kB segment takes 3 s.
