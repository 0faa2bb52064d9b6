# Thirty days of audience figures

> Fold old counters into a sum, and subtract the expired curve. A daily stream shows 30 days of sessions instead of 120.

**Problem.** A daily stream on 900 edges showed 108,000 sessions after 120 days, where the last 30 days had 27,000. The curve expired, but the
counters did not, and a summary was their sum. The file also grew by one counter per edge and day.

The two origins merge their figures by maxima, in any order, and either may return with an old or empty disk. Expiry has to keep that.

## Options

| Option | Why not, or result |
|---|---|
| Delete counters that have not changed for 30 days | The curve stores cumulative sums and merges by maximum, so it would freeze at the old sum. A counter of a stream that never ends never expires at all |
| Store differences in the curve | Two origins put the same session into different intervals, and maxima would count it twice |
| Fold old counters into one sum, up to a cut-off taken from the clock | An origin with an empty disk would have the newest cut-off and a sum of zero, and win the merge |
| **Fold them up to the newest folded counter's own time, and subtract the last expired point** | Chosen. The sum, its time and the expired point only rise, so all three merge by maximum |

The first two were rejected on paper, and so was the third, which was our first design. The test runs 120 days with daily and with permanent counters,
an origin that is down for 35 days, and one that loses its disk.

A file of c15e4e7 has no times. Its counters get the time of its newest point, and its totals are right from the first point that expires.

## Joins that never play

A report said that 87,506 joins with one token left an edge's memory rising. On c15e4e7, `wrk` with 2,000 connections made 880,000 joins in 100 s
on two shared cores. Resident memory reached 809 MB after 40 s and then stayed between 720 and 770 MB. Our guess, a leak in the records, was wrong:
the memory was bounded by the 34 s for which each session was kept, at about 2 kB each.
That retention protects a token's byte count, so a session that has fetched nothing is now dropped after 6 s. In one run of the same load, with
504,000 joins in 60 s, resident memory stayed between 219 and 248 MB.

The same flood had a second effect. All sessions of one subject are sampled into one report, and an origin keeps the newest 1,000 of them, so
empty joins evicted the sessions that played. A join is now sampled only after its first request.

## The tracker's lock

A join took the lock that the tracker held while it visited every session, for 39 to 84 ms at 50,000 sessions. A new record now goes onto an atomic
list that the tick takes over, and the report is an atomic pointer. Sharding the lock would have divided the wait; the list removes it.
