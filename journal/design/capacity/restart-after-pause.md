# Restarting a full edge's viewers after a pause

> Withhold a stalled player's last byte until everybody has a segment; shed a CPU by work. Buffers of 0.4 s instead of 0.1 s after a pause. Viewers still stalled in 10 of 165 runs. **Superseded** by lateness.

**Problem.** After [overload-stalls.md](overload-stalls.md), a pause of an edge with a full link still stalled viewers later than the exempt 2 s,
in 3 of 8 runs. Viewers of parts stalled at their start. **Both are rarer now, but the target of no stall is still missed.**
The constants were chosen on the cases reported here.

## Results

`TestHouseholdOverload` has 17 single events and 16 combinations for each bottleneck. Each ran once, on shared Zen 5 virtual machines with 4 cores (one with 8), and `SEGRELAY_CPU_SHARE=0.22`.

| Bottleneck, code | Passed | Failures |
|---|---|---|
| Link, 9288793 | 29 of 33 | `Seed10`: one viewer restarted 94 ms late. On a machine whose emulator was 1.4% late, `Seed9` stalled 3, and `Seed2` and `Outage30s` stepped 95 and 38 down |
| Link, aeeca5d | 31 of 33 | `Seed1` stalled 102 and stepped 37 down; `Seed7` stalled one for 39 ms. Both ran on one machine, whose emulator was 0.3% late. Neither was traced |
| Link, aeeca5d, 7 cases with a pause on another machine | 6 of 7 | `Seed9` stalled 5 |
| Link, dd66e2b, `Seed1`, `Seed7` and four times `Seed9` | 6 of 6 | |
| CPU, 9288793 | 26 of 33 | `ShortPause` stalled 1 and `PartsPause` 3. `Outage60s`, `Seed18` and `Seed32` stepped 76 to 206 down. `AudioStream` and `Seed28` used just under 80%, and 76%. Joins also timed out in two of these |
| CPU, a traced draft of 9dbca43, stopped after 30 cases | 18 of 30 | Joins timed out in 5. `PartsPause` stalled 13 and stepped 103 down, `ShortPause` stalled 1, and `PartsOutage` 1 at its start. Two more stepped down, and two used 71 and 77%. Steal time was under 10% in most of these, so it does not explain them |
| Link, aa0b7b8 without 0a550ad: all combinations and 8 events | 23 of 24 | `Seed9` stalled 2 for up to 0.27 s, with a punctual emulator. Not traced |
| CPU, the same code, 12 runs of events | 8 of 12 | No stall. `Pause` and `ShortPause` stepped 130 and 74 down, `Outage1s` used 67%, and in `Parts` 219 joins failed, with handshake timeouts |

The link's runs that passed used 82 to 98% of 190 viewers. The first pass measured capacities of 149 to 176, and the later ones were given 190.
On one machine, e6f3676 measured 160 and 172, and 9288793 165 and 173.

| A third of the capacity is lost | 9288793 | aeeca5d | Expected |
|---|---|---|---|
| Link: demand kept with step-downs; with moves | 76%; 65% | 77%; 81% | 67% |
| CPU: remaining capacity used with step-downs; with moves | 76%; 45% | 88%; 68% | 80% |

Nobody stalled in those eight runs, but four shed too many viewers.

A cold edge on 3 of 8 cores had a startup p99 of 1.36, 1.37 and 1.38 s, against 1.00 s with admission off. On a second machine with much steal time, whose emulator was up to 21% late,
16 of 20 cases passed: 1.61 and 1.97 s were too slow, and two refused 285 and 21 joins. There, e6f3676 took 1.61 s, and admission off once 4.2 s. Harsh and distant lines stalled up to 39 of 1,000 viewers, which that test allows.

## The restart

At a load of 87%, one segment for everybody takes 0.87 s. If players restart one after another until 1.8 s and all have equal buffers, those hold
1.8 / ln(1 / 0.13) = 0.88 s on average, and 0.38 s when a segment arrives. No order of service gives more. But a player restarts only with its segment's last byte.
The edge can therefore send everybody a segment less one byte, and release each last byte when it can send the second.

| Link, pauses of 2 to 8 s with switches and displaced viewers | Runs with a stall | Tenth smallest buffer after 2 s |
|---|---|---|
| e6f3676: stalled viewers are due later | 3 of 6 | 0.04 to 0.27 s |
| The last byte waits | 0 of 6 | 0.32 to 0.43 s |
| Also a send rate of at least 88% instead of 70% (dropped) | 0 of 6 | 0.34 to 0.49 s |

**The cost:** after a pause of 2 s, about 120 stalls fall in the exempt time instead of 18, because a buffer under 0.3 s counts as stalled. Without that rule,
the simulation kept everybody playing with 0.1 to 0.3 s for several seconds. An edge that is at most half full delays nothing.

| Further cause | Change |
|---|---|
| The wait looked like a slow link, and the simulation shed viewers | A delivery's measurement ends before the withheld byte |
| That byte was then not probed for loss, which probably explains `Seed10` | It is tracked separately |
| The send rate holds a backlogged link's queue constant. The edge took that for the viewers' own delay, and halved the rate | That test is deleted. Simulated pauses that failed: 3 of 120 before, none after |
| A pause directly after an outage, as in `Seed9`: the model assumed a refilled buffer | It no longer does |
| Under a still picture, waiting joins reserved 95% of the proven rate before the next burst showed the queue. `Seed12` used 87 to 98%, and `Seed7` stalled two viewers after its outage | The limit grows later and faster, and the send rate outlasts an outage. `Seed12` used 85 to 86% in three runs. On harsh lines, a still picture's startup p99 was 8 and 10 s instead of 7 s |
| A displaced or new viewer got 503, probably because the pause had used up its reload's wait for the catch-up | The pause does not count |
| Every part was due at once, so a new viewer's second part waited for the burst of all others | Older parts are due by the viewer's buffer. Two later runs, both with a late emulator, still stalled 5 and 9 viewers, the longest at their start |
| After 3 s the next part is unlisted, and the player fetches its whole segment again. That extra round stalled 46 of 155 | Parts stay listed after a pause; none stalled in the next two runs on an idle machine |

**Failed:** replacing `lastingDelay` by a usual delay that follows every short queue. It crept from 6 to 35 ms on a link with a small buffer, and 38 simulated viewers stalled.

## A full CPU

| Cause, from traces | Change |
|---|---|
| Held refusals took half of the CPU from viewers with 0.4 s of buffer | Not while playing viewers are 0.5 s late. The first version yielded to any late response, and hundreds of held joins timed out after a surge |
| Displaced viewers connected after 2.5 to 4 s, behind retrying clients and the listener's backlog | An address that was just refused shakes hands last, and the listener has its own share. After a pause of 8 s, the last viewers still restarted at 1.9 to 2.4 s |
| The edge sent nothing for 1.2 s after a pause, probably while it fetched the missed segments, and shed 78% of its demand | The first 1.5 s show no capacity |
| Cheap requests during an outage raised the capacity by 6% | They are not measured |
| Shedding by bytes left the CPU 95% full, and it shed twice more | It sheds by work, and only when buffers are short |

**Failed:**

- Tolerating a fixed backlog of 0.4 s before shedding. After a pause that was the whole buffer, and 296 and 513 viewers stalled.
- Reserving 4 to 8% of the CPU for ingest. Ingest is sometimes in the busy time already, and simulations then filled only 78%.
- Measuring the process's CPU time while all loops are parked. I had guessed that it was a tenth of this CPU. On a full edge it was 0.2 to 1.5%.
- Letting handshakes save 80 ms for one burst. One pair of runs showed no gain.

**Open.** The edge's measured cost moves by up to 20% within seconds on these machines, despite the throttle's compensation, and waiting joins fill each fast period.
That exceeds the margin between 80% and a full CPU. Of twelve runs with a pause of 8 s, retries, switches and displaced viewers on a CPU, none passed; all preceded 9288793.
A surge on a cold edge also underestimates the CPU for about 4 s, and gives some joins whole segments instead of parts.

## Changes of tests

- At the default share of 0.35, these CPUs carry 1,100 viewers. Both such runs failed, with the emulator 2 to 3% late, so `SEGRELAY_CPU_SHARE` was added.
- The CPU's capacity is measured after all clients have stopped, with as many viewers of parts as the case had.
- The loss of a third of the CPU is judged against the capacity that remains. Fixed costs make that less than two thirds: an edge that kept 53% of its demand used 109% of it.
- Simulated players no longer refill their buffers after a pause of the edge, which had hidden these stalls.
