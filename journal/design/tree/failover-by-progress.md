# Failover by progress

> Leave a parent for missing progress. Hangs cost 360 to 390 ms instead of over 600; links near the stream's rate miss the 1 s target.

## Problem

[The first policy](failover.md) timed elapsed time: 500 ms of silence, or 0.7 to 1.3 s without a known segment. That was too slow for the
targets, and wrong whenever a transfer is long for a good reason. It blamed the parent for 6 s segments on a link that carried them.

The model that replaced it is in [the architecture](../../../docs/architecture.md#parents-and-failover).

## Old against new

The tests of `test/faults` in the long mode. The old delays of the first five rows are the first release's published ones. The new ones
are single runs on 8 reserved cores of a busy machine, where delivery without a fault takes 110 to 230 ms.

| Case | Elapsed time | Progress |
|---|---|---|
| One crash per tier | 170 to 237 ms | 150 to 235 ms |
| Simultaneous hangs | 603, 643 ms | 360, 364, 371, 390 ms |
| Hangs or partitions 450 ms apart | 1,427 to 1,528 ms | 372 to 399 ms |
| Cannot receive | 1,418, 1,444 ms | 363 ms |
| 20 kB/s links | 1,431 to 1,507 ms | 665 to 830 ms |
| Hangs or partitions 200 ms apart, the new worst timing | | 753 to 877 ms |
| 12 random mixes of kinds and times | | 343 to 767 ms |
| 6 s segments, link at twice the stream, 1 minute | 14 failovers, 55 retries, 5.6 s | None, 3.5 s |
| 8 cold streams, 34% of the link: the running stream's worst delay | 695 ms, and a refused join | 215 ms |
| A viewer after 64 idle seconds | 392 fetches for 280 segments | No second fetch |
| Lines without tests in `failover`, `upstream`, `peer` | 801, 1,166, 1,282 | 953, 1,470, 1,568 |

The code grew. The silence backoff, the lag timeouts, the transfer grace and two limits on fetches went. Spans, the backfill window, kept
segments, incremental catalogs and topics came.

## Decisions and wrong guesses

**A hang is found by news, not by heartbeats.** A parent that has not heard of a record 250 ms after the fallback has is stuck. All tiers hear at
the same time, so three hangs cost one deadline, and heartbeats could slow from 125 to 500 ms.

**Required speed.** The first version accepted any parent that delivered in real time. That passed every existing test, because their slow links
were 70 times too slow. Links just below the stream's rate, on three tiers, stalled viewers:

| Link, share of the stream's rate | Real time | 1.5 times, progress above counts for one duration | For half a duration | **1.5 times, at most 850 ms behind the fallback** |
|---|---|---|---|---|
| 40% | 903, 1,085 ms | 762, 891 ms | | 797, 950 ms |
| 70% | 2.2, 2.4 s, stalls | 894, 979 ms | 971 ms | 845, 1,224 ms |
| 95% | 2.4, 3.3 s, stalls | 0.9, 1.6 s | 1.4 s | 1.5, 1.9 s |
| 130% | | | 2.1 s, stalls | 1.5, 1.6 s |

The target of 1 s is missed from 70% up. A link at twice the stream must cause no failover, and it takes 650 ms for a large segment, so a parent
gets that long. Its own slow transfer then adds to it. Telling the two apart would need the fallback's rate, which only a second fetch shows.

**Whose backlog.** All bytes on the connection count as progress, since the node asked for them. With many streams that would excuse a withheld
record for ever, so they stop counting once a record that became due later has arrived. The required rate is that of all followed streams: against
the late rendition's rate alone, a link at 90% would look fine.

**CPU starvation.** 246 nodes on 8 cores beside 200 busy loops:

| The deadline is eight times | Failovers |
|---|---|
| The node's own lateness, or the second largest announced delay | 2, 7 |
| The largest of the three, at most four times the second largest | 0, 1 |
| **The same, and a node announces its largest delay instead of its second largest** | 0, 0, 0 |

Equally starved processes differed by a factor of two to eight, and the parent that missed its deadline was usually the worst. Two failovers
without a fault remained in long promise checks at a load average of 50 to 140; in one, the test's proxy had not run for 380 ms. A node that
alone stops for 250 ms cannot be told from one that hangs.

**Cold tiers.** With a fourfold deadline for only the first record, 225 edges that started together on 8 cores made 16 failovers. It now lasts
until the window is loaded, and they made none. The fix to backfill below falls between the two runs.
With 900 cold edges on 32 idle cores, in three alternating runs, fcbe817 made 19, 2 and 0 failovers, and this policy none.

**Backfill.** Priorities in the sender do not help once bytes sit in a router's buffer, so the child limits what it asks for, to what backfill
delivered in the last 50 ms. A cold edge on loopback has its window after 50 to 150 ms. My first version refilled the window only on the timer and took
500 to 860 ms; no test noticed, and one now does. Nine segments of 8 streams need 3 to 4 s on the link above, so a join now waits 8 s instead of 3.

**Spans.** One request returns up to 15 consecutive records, so none waits for a round trip. An endless response would need a stop message for
planned switches, and that races with the next record. Instead the parent may end a response after any record, and does so when the child's
report names another parent.

**200 streams** of four renditions, joined at once: on 8 cores, no failed request and no retry, but the publisher and the origins saturated the
cores and viewers stalled. On 16, the slowest join took 829 ms and the main stream's worst delay was 112 ms.

## Parts, and links near the rate

**Parts.** Announcements now count the parts of the open segment, and a position is (MSN, part). A hang is found 250 ms after the next part instead of the next
segment. The floor of 250 ms remains, for TCP's retransmission timeout. The cost is an announcement per part, and a failover when a writer fails between
its two uploads of a part (2 of 2,000 simulated schedules).

**Mean speed.** At 130% of the stream's rate, a deficit grows by 0.13 s a second and never reaches the deadline. A parent now also fails if its mean speed over one
deadline is below 1.5 times. The rule is disabled while a former parent has a penalty, so that a node with a slow link of its own rarely moves.
Worst delay in `NearTheRate`, one run per direction, at high priority on ten busy cores:

| Speed is measured | 95% | 130% |
|---|---|---|
| Not at all (above) | 1.5, 1.9 s | 1.5, 1.6 s |
| Per record. Each takes less than a deadline | 1.48 s | |
| Per link, while a record is known to be on it | 1.02, 1.40 s | 1.14, 0.96 s |
| Also while the announcement is queued behind the bytes | 1.01, 1.02 s | 0.97, 0.94 s |
| Only on the own link, not from announced progress | 1.53, 1.12 s | 1.57, 1.52 s |
| Both again, and an origin announces the bytes of short uploads too | 0.99, 0.91 s | 0.95, 0.97 s |

Announced progress is imprecise: an origin with a link of twice the rate lost its shield three times in a minute before the last row, and once in three minutes
with it. It is now averaged over at least 400 ms, and six minutes had no failover. **Two of the last 14 runs still missed the target:** 1.09 s at 130%, and 1.78 s at 70%. In the latter, probably an edge moves to a regional
that is slow too, and then has the longer deadline.

The rest is serial: a shield switches, then a regional, then an edge whose two regionals both had the slow shield.

**A cascade.** One failover without a fault was no effect of busy CPUs. With a slow origin and a slow shield, regionals and edges both waited 250 ms from the moment
that another node held the record, and the edges left 6 ms after their regionals had switched. Edges now wait 50 ms and two round trips longer.

In a second case, a busy shield had extended its deadline to 473 ms, and its regional, which assumed 250 ms, left after 402 ms. Each node now announces the
greatest such margin on its path, and a child adds it while the parent is itself waiting. The maximum lag, 850 ms for 1 s segments, still ends the wait, so
a starved parent cannot hold its children for 8 s. The cost is that viewers wait for the slower repair. A unit test covers this; the race was not reproduced.

**Mean speed with many streams.** With 800 renditions some record is always due, so the measurement never ends and shows the rate of the streams, not
of the link. Any record that was one deadline late then caused a failover. The measurement now restarts whenever the parent has delivered a record that the
fallback lacks. `ManyCold` with 200 streams, one run each on ten cores that other jobs also used, so the comparison is weak. **All three fail:**

| Version | Failovers | Retries | Failed requests of cold streams | Main stream's worst delay |
|---|---|---|---|---|
| `a43f631`, without mean speed | 11 | 8,843 | 219 | 5.1 s |
| With mean speed | 7 | 5,580 | 126 | 3.7 s |
| With the restart | 3 | 2,410 | 19 | 4.4 s |

On eight idle cores the last version passes: no failover, retry or failed request, a slowest join of 3.1 s and a worst delay of 857 ms.

**`nice` is no isolation.** With Linux's autogroups it orders only the processes of one session. At `nice -15` beside other sessions' jobs, 4 of 14
`PerTier` cases missed their target, the worst with 1.5 s. On eight idle cores, all 26 met it.
