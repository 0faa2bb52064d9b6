# The whole network without configured limits

> Sibling zones share their load; optional moves are paced. 1.2 million viewers without configured limits had 12 stalls instead of 290,041.

**Problem.** The full run of `c15e4e7` had `max_viewers` on every edge, which spread the audience evenly, and viewers with short timeouts. It missed 21 of 49 targets.
Admission, routing, the takeover and the watchdog were then rebuilt, and none had run at scale. The benchmark now sets no limit, takes half of the CPU from every twentieth
edge machine, counts exempt stalls against its targets, and keeps the last 12 requests of the worst viewers with each second of their edges' state.

Every figure is from one run. Each cluster had other AMD EPYC virtual machines, whose steal varies more than some of the changes gain, so only large differences count.

## Full runs

All had 1.2 million viewers on 974 nodes and 256 machines, with `--idle 5s --hold 30s --fault-duration 10s --recovery 16s`. Each cost about 250 core-hours, a third of it while the machines started.
The stall counts include the exempt ones. The report of `c15e4e7` has no total durations.

| | `c15e4e7` | First, `afb4ed9` | Second, `856bb16` |
|---|---|---|---|
| Targets missed | 21 of 49 | 14 of 57 | 11 of 57 |
| Mean and highest steal at the peak | 3.3%; 70% | 4.6%; 68% | 4.5%; 74% |
| Stalls before any fault | 197 | 15 (0.6 s) | 0 |
| with half of the CPU | Not run | 12 (4.1 s) | 4 (0.5 s) |
| in the phase `crash` | 12 | 0 | 0 |
| in the phase `hang` | 1,216 | 336 (55.7 s), none on the hung edge | 0 |
| at the takeover | 287,752 | 0 | 5 (0.1 s) |
| at the loss of a zone | 864 | 8 (1.0 s) | 3 (0.2 s) |
| **All stalls** | **290,041** | **371 (61.4 s)** | **12 (0.7 s)** |
| of which exempt | 287,751 | 0 | 4 |
| Longest that is not exempt | 3,817 ms | 793 ms | 404 ms |
| Peak p99 and p99.9 in ms, segments | 541; 803 | 524; 786 | 467; 705 |
| The same for parts | 176; 287 | 148; 201 | 160; 234 |
| Parts' p99 in the phase `encoder` | 1,032 ms | 270 ms | 1,245 ms |
| Startup p99; maximum | 3.0 s; 12.3 s | 373 ms; 1.8 s | 385 ms; 1.8 s |
| Refused joins; step-downs | 2; 0 | 0; 0 | 0; 140 |

Nine of the first run's ten worst viewers were on one machine whose steal reached 77%, just before the hang. They waited 1.2 to 2.8 s for their redirect. The tenth was moved from one throttled
machine to another. Two changes followed, [a lower level for busy zones](#which-zones-share-their-load) and [rebalancing](#rebalancing-before-an-edge-is-late). The second run had other machines and other
changes too, so it does not show what these two gained.

These causes of the second run's ten worst viewers remain:

| Viewers | Stall | Cause |
|---|---|---|
| 2 | 404 and 63 ms | An edge with 54% steal moved them in the same instant in which their target lost half of its CPU |
| 3 | 43 to 69 ms | Their zone failed, and the first request to their backup, which had 30% steal, took 1.7 s |
| 1 | 30 ms | Its edge, at 46%, lost half of its CPU and redirected it 1.2 s later |
| 3 | 4 to 27 ms | The takeover used most of their buffer, and an edge with 39% steal took 0.3 s for the first part |
| 1 | 23 ms | Its edge had 69% steal and moved it during the takeover |

I did not trace the 140 step-downs, all within 2 s of the zone's failure, or why the takeover delayed parts so much less in the first run. The rehearsals resembled the second.

## Rehearsals

Each had 120,000 viewers on 100 nodes and 28 machines, with `--hold 15s --fault-duration 10s --recovery 12s`.

| | Code | Mean steal at the peak | Stalls | Seconds | Longest | Peak p99 in ms: segments; parts | Startup p99 |
|---|---|---|---|---|---|---|---|
| 1 | `d1c6cd1`, before any fix | 9% | 22,444 | 75,560 | 11.8 s | 950; 344 | 1,081 ms |
| 2 | Busy zones pass joins on (`32f0ca4`); [slow edges](../capacity/slow-edge.md) get no moves; handshakes get more CPU | 4% | 6,279 | 17,025 | 10.4 s | 426; 117 | 377 ms |
| 3 | Returns and moves are paced (`a45d66a`) | 16% | 3,943 | 5,133 | 6.3 s | 819; 221 | 721 ms |
| 4 | A sibling zone becomes the home (`70b1114`); parts are forwarded only after a failover (`40f76a7`) | 3% | 9 | 0.4 | 77 ms | 492; 111 | 289 ms |
| 5 | Busy from 36% (`3cb3856`); rebalancing (`e4c1dbc`). Three machines had busy loops at the peak | 3% | 5 | 1.1 | 443 ms | 541; 121 | 270 ms |

The changes were not measured apart. Each cause had its own phase and its own traces, so the last column compares that phase.

| Run | What the traces showed | Change | Effect in that phase |
|---|---|---|---|
| 1 | The popular zone was filled to 73% while the others were at 45%. A burst at 73% lasts 730 ms, 1,453 joins lost their parts, and half of the CPU left an edge at 150% | A zone above 40%, and 5 points above its siblings, passes its joins to them | Before the faults: 205 stalls, then 0 |
| 1 | Late edges moved viewers into their own zone's reserve, even on the same machine. An edge at 80 to 90% completed about 40 handshakes a second, so the worst viewers waited 10 s for one | Moves prefer join room in any zone, and avoid edges with a handshake queue | Half of the CPU: 67,461 stall seconds, then 53, together with the row above |
| 1, 2 | A restarted edge gave the popular zone room. Every other edge used that whole room four times a second, and sent healthy viewers to their listed edges, which were not the empty one | An edge gets 48 returns a second, and only while it has join room | Crash and hang: 16,972 stall seconds, then 16 |
| 3 | A regional paused for 0.5 s. Its 15 edges forwarded all viewers of parts, first to each other, although they changed parents in the same half second | Forward only if another parent does no better | Joins: 1,545 stalls. Run 4 had no such pause |
| 3 | Every viewer whom the popular zone had passed on had a backup in it. When another zone failed, its edges got several times their share of handshakes | Those viewers belong to the zone that admits them | Zone: 3,949 stall seconds, then 0, on faster machines |
| 4 | One slow machine held 4 of its zone's 9 edges, which looked like a common cause, so 274 viewers stepped down | The share of slow edges is that of the network | 274 step-downs, then 0 |

**Wrong guess.** After run 1, I limited returns to the room below the busy level and expected that to end the surges of returns. It did not, because an edge without viewers has
measured nothing and reported all of its room as spare, and because reports lag the returns by a second. The rate per edge was what mattered.

### Which zones share their load

| Option | Verdict |
|---|---|
| The nearest zone fills to its join limit | Run 1 |
| A lower join limit | Not built. It refuses viewers that a full network could serve |
| Balance all zones | Not built. It would serve a European match from another continent whenever that one is idle |
| **Balance zones with the same parent path, above a level** | Chosen. The price is that a viewer may play from a neighboring zone while their own has room, and that top-level zones are all siblings |

The level was 40% at first, because such a burst ends within the target of 400 ms. In the first full run, the edges at 41% became late when they lost half of their CPU, and only
their viewers stalled. The level is now half of the join limit. Its own gain was not measured.

### Rebalancing before an edge is late

In the first full run, 351 of 371 stalls were on two machines whose steal rose to 66 and 77%. Their edges had been at 46 to 63% of their capacity for seconds, beside a median of 31%.
Such an edge now moves viewers of whole segments away slowly. The move is optional, as a return is, because a player that forgets redirects would otherwise need two edges for every reload.

Run 5 was repeated on the same machines without it, up to the phase `slow`. In both, three machines got 6 busy loops for 15 s, and 14 more for the last 4 s.

| At the peak | Segments in ms: p99; p99.9; maximum | Parts: maximum | Viewers of parts moved | Stalls | Stalls in the phase `slow` |
|---|---|---|---|---|---|
| Without | 590; 967; 1,879 | 614 | 231 | 0 | 1 (0.2 s) |
| With | 541; 786; 1,043 | 259 | 0 | 0 | 5 (1.1 s) |

That is weak evidence: it is one pair, the steal was 4.7% without and 3.4% with, and the busy loops stalled nobody in either. It cannot help against a sudden loss.
