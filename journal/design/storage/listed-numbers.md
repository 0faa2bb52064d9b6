# One entry for each listed number

> A numbered record is never refused; a grant first collects what any tier lists; a restarted relay asks every watch. No hole, reused number or older window in the four reproduced cases.

## Problem

Tests from outside broke P2 and P3 at `c15e4e7` in four ways, and the manual excused three of them as limits. Each is now a test that failed first.

| Input | At `c15e4e7` | Now | Test |
|---|---|---|---|
| A second publisher takes the free budget just before a larger segment | A hole; the origins list 3 of 15 entries, in 3 of 3 runs | All 15, in 4 of 4 | `TestSegmentThatLosesTheRaceForTheBudgetLeavesNoHole` |
| A shield is cut off, and its edge restarts 1.5 s later with a fallback 40 ms away | The last MSN falls by 2, in 3 of 3 | It never falls, in 4 of 4 | `TestEdgeThatRestartsBelowACutOffShieldListsNoOlderWindow` |
| The publisher and the upper tiers restart after two parts | Two entries under one MSN, in 6 of 6; once a segment and a gap | One entry, in 8 of 8 | `TestRestartOfTheUpperTiersKeepsOneEntryPerMSN` |
| A poll is redirected to an edge that is one segment behind | The playlist moves back | The poll waits for that segment | `TestRedirectedPollGetsNoOlderPlaylist` |

The rule behind the fixes is that a record with a number is a fact. Nobody may refuse it, and whoever numbers or lists next must first look for it.
The rejected options below were judged on paper.

## A segment that loses the race for the budget

The publisher numbered a segment by a report that was up to a second old, and both origins refused it.

| Option | Verdict |
|---|---|
| The writer replaces the refused segment by a gap | One origin may refuse while the other, unheard, has listed the segment. Parts of it may be listed too. Either gives one number two entries in one epoch |
| Reserve at the origins before numbering | A round trip for every segment that raises the peak, and no ingest while both origins restart |
| **The origin stores the segment, reserves nothing for it, and returns its reservations** | Chosen. It deletes the refusal of segments and parts, and one kind of loss report. The next upload of that size gets 507 and becomes an ordinary gap |

The price is that a node exceeds `window.max_bytes` by the segments that were in flight, for one window. A publisher used to forget the origins'
figures while none answered, so that each could take the whole budget during an outage. It now keeps the last ones.

**Other holes.** A split that heals, or a spool that overflows, still leaves one. A range described only the run that ends at the head, so relays denied
everything below it. `Range.OlderCount` now says how far older records reach. It is 0 without a hole, so the short form of announcements is unchanged.

## A restart below a parent that looks ready

A node announces readiness for 2 s after it is cut off, and a restarted child believed it. The earlier fix waited for the fallback only below an unready parent.

| Option | Verdict |
|---|---|
| Persist the last listed MSN | A write for each segment on every relay, and no help after a power cut or on a new disk |
| Announce unreadiness sooner | A shorter window, never none |
| **Wait for the first range of every watch, and reach the furthest** | Chosen. With one failure in the tier, one of the two watches has or has heard of everything that the node listed before |

The target is the first complete offer, with its parts and news. It used to move with the live edge for 2 s, which a node on a slow link never caught.
The feared cost for cold streams is small. In `TestColdEdgesStartTogetherWithoutFailover`, on 4 cores and alternately, the slowest start of 30 edges was
1.07, 0.96 and 0.95 s before, and 1.09, 1.00 and 1.04 s after. A fallback that hangs delays a cold stream by up to 2 s.

## A new writer after the upper tiers have restarted

Nodes list a record before any disk has it. A claim asked the other origin and the shields, all of which had lost it. If a regional's summary arrived
in time, the writer listed a gap under that number, and otherwise another segment.

| Option | Verdict |
|---|---|
| Reserve numbers durably ahead, and start above them after a crash | No number is reused, but every viewer skips some. Filling them with gaps brings back the segment and gap under one number |
| Fsync parts in the spool before the upload | A disk on the path of every part, and no help if the standby takes over |
| List only what an origin has fsynced | A slow disk would delay the broadcast |
| Children offer what they hold on their watches | It needs no open port, but an origin cannot know when the last child has reconnected, and nothing arrives while the shields are down |
| Ask every node at every claim | One of 900 edges always hangs, so every takeover would wait for a timeout |
| **Descend to the first tier that answers completely and has not restarted** | Chosen |

Everything that a node holds came through each tier above it, so such a tier holds everything below it. An ordinary takeover therefore stops at the origins.
"Has not restarted" compares a node's uptime with the time since the origin last saw a live writer, so no clocks need agree. An upload alone does not show a
live writer, because a restarted publisher flushes its spool: the uploading process must also be heard afterwards. A restarted origin has no such time, and asks every tier.

A grant used to wait for outstanding copies only when it replaced a late writer. It now always does, for up to 3 s.

**Costs.** Every node's peer port must be open to the origins. And an origin now takes unsigned records from edges, though only above its own head and only
after such a failure. Signing records would close that, and was not built.

**Mistakes on the way.**

- The first version fetched the open parts from every holder at once, as the old code had from every shield. The promise check's rule `bytes-on-the-wire` found it.
  One holder now sends at a time: 1 MiB instead of 8 in `TestGrantCopiesOpenPartsFromOneOfTheirHolders`.
- Each tier had 600 ms. With 12, 60 and 900 peer servers in the origin's process on 4 cores, the last tier's handshakes took 519 to 624 ms, and one run of three missed 170 nodes.
  A tier now gets 1 ms more per node. On 3 cores it took 782 to 855 ms, and missed none. This was not measured between machines.
- The steps of a claim could then exceed the publisher's timeout of 3 s, and would have been repeated without end. That timeout is 8 s.

The simulation has an edge below each shield in `TestLossOfTheUpperTiersSchedules`. 3,000 schedules had no fork. Without the descent, seed 2 forks, and
without the uptimes, seed 3.

## A poll after a redirect

`segrelay load` once saw a playlist move back by one segment. That run was not kept, so this cause is one that reproduces the symptom, and is not proven to be the one.
A blocking reload names the segment that it awaits, but a poll gets whatever the target of a redirect lists.

| Option | Verdict |
|---|---|
| The redirect adds `_HLS_msn` | Players that keep the location would look like blocking ones at an old position, and a target far behind answers 400 |
| The target waits while it has heard of a newer segment | An overloaded edge has not heard of it |
| **The redirect adds `segrelay-listed`, and the target waits for it** | Chosen. An old value costs nothing |

A redirect to a CDN has no such parameter, which would split its cache.

## What remains

If the writer and every holder of an unsaved record are unreachable, nobody can know the record, and its number may be used again. Waiting for them would stop
the broadcast. A restarted origin does not descend during its recovery, only before a grant, so until then it can list less than the edges do.
