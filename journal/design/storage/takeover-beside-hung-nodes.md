# A takeover beside hung nodes

> The tier below replaces a hung origin's consent, behind a fence, and no node is awaited twice. A hung writer and origin stall nobody, where all viewers of parts stalled; with a hung node in every tier, no viewer of segments stalls.

## Problem

| Fault | Where the time went |
|---|---|
| The writer and an origin hang | The lease ended after 0.4 s. The other origin then waited up to 2 s, because it might be the one that is cut off |
| A node of every tier hangs too | 2 s of lease, 0.6 s for the tier below, and 0.75 s for the other tiers, whose every node it dialed |

## Decisions

**Witnesses.** The origin cannot tell a hung peer from its own isolation, but the tier below can. If all of it answers and has nothing new, the writer reaches no viewer.
The first version deposed a healthy writer in 3 of 2,000 schedules: an isolated origin copied each segment from the shields, and asked just after one. The last delivery must now be overdue too.
Only the first tier witnesses. A complete second tier would hide a shield that is merely slow.

**The fence.** The other origin may still be running, and reach the relays a moment later. The survey after the adoption therefore makes each relay refuse, for 3 s, what the old epoch has beyond the origin's own ends.
Without it, the first seed of `TestBriefLossOfTheWritersSiteSchedules` gives one number two segments, and with it none of 300 does.

| Rejected by reading | Why |
|---|---|
| A fence with the first survey | The claim may be refused, and the fence would then stall a healthy stream |
| A fence without an end | If the origin and the standby both fail, nobody tells the old writer |
| Storing fenced segments above the head | The relay would then not fetch the new writer's segment with that number |

**The skip comes last.** It used to be decided at the adoption. It now happens only if no covering tier is fenced, or the newest records have not arrived after 0.2 s. That ended the first case of [N282](../../bugs/storage/n282-skip-beside-failed-origin.md).
It also ended a needless skip just after a link had healed, in 3 of 1,000 schedules. That skip had been the only "detection" of one planted fault, which now has a schedule of its own.
The skip had also hidden a copy that waited 5 s for a dead peer while a shield had the record. Such a copy now moves to the shield.

**Surveys.** The tiers below the first answer through the tree's merged heads. The origin dials at most 64 nodes of a tier, those that the tree does not reach. A node that has missed one survey is not awaited for 3 s,
and a survey starts when the writer and the peer are both overdue, so its 0.6 s pass during the lease.

## Results

2 + 2 + 2 + 4 nodes, two synthetic encoders, 30 viewers of each kind, on 2 cores of an idle EPYC. Four alternating runs with random phases; the pause is the longest between two changes of an edge's playlist.

| Hung | Round trip | cf66230: pause, stalls | Now |
|---|---|---|---|
| Writer and origin, viewers of parts | 0 | 1.33 to 2.12 s, 120 of 120 | 0.79 to 0.81 s, 0 |
| | 40 ms | 1.38 to 2.07 s, 120 | 0.49 to 1.04 s, 0 |
| Every tier, whole segments | 0 | 3.40 to 3.43 s, 50 | 2.14 to 2.21 s, 0 |
| | 40 ms | 3.59 to 3.82 s, 84 | 2.62 to 2.65 s, 0 |
| Every tier, viewers of segments of a stream with parts | 0 | 2.54 to 3.27 s, 53 | 1.43 to 2.07 s, 0 |
| | 40 ms | 2.91 to 3.67 s, 103 | 1.68 to 2.72 s, 0 |
| The writer alone, viewers of parts | 160 ms | 0.93 to 1.29 s, 87 | 0.90 to 1.07 s, 68 |

The first two rows are the witnesses' gain, and the next four that of the surveys; the candidate also had that day's other changes. Faults of the encoder or publisher alone did not change. No tree of thousands of nodes was measured.

On 12 machines with 60,000 viewers and up to 59% of steal time, the grant came 2.4 s after a hang in every tier. 757 of 45,000 viewers of segments stalled, 222 of them from the hung edge, and that run's generators were late too.
The early survey had started with a claim, up to 0.5 s late, and now starts from a timer. Three runs at 40 ms on another machine then paused for 2.51 to 2.55 s. The large run was not repeated.

With relays, or relays and origins, of this version and the rest of cf66230, and with only the publishers new, a hung publisher stalled nobody, in one run each.

## What remains

- With a silent path from an origin to an edge, 36 numbers are still skipped, and viewers of parts stall. The survivors cannot tell that from a site that is cut off and plays on.
  A skip of 7 would restart the playlists just the same, and give one number two segments in any split of over 7 s.
- At 160 ms, the claim, the consent and the closure are three round trips before the first part.
- The failed origin's own playlist can differ for one number when it returns. No relay lists that.
