# Simulating epochs, recovery and failover

> Drive the policies from a seeded event queue. 60,000 schedules pass; it found a deposed healthy writer.

## Problem

The dangerous cases need three or four coincidences within a few hundred milliseconds. A test with real processes
takes 5 to 15 s for one schedule and cannot repeat it.

## Options

| Option | Verdict |
|---|---|
| The real servers under `testing/synctest` with in-memory pipes | Not built. It covers more code, but goroutine scheduling is not seeded, so a failing seed would not replay. |
| An event queue that drives the policies directly | Chosen. A schedule of 50 virtual seconds costs about 50 ms of CPU and replays exactly, which a test asserts. |

The cost is that the code between the policies exists twice, in the product and as a model, and the encoder's
numbering and the shields' fetching are simplified. To keep that small, every decision was moved into
`replication/policy`. `test/durability` covers the real wiring.

Five scenarios take turns. The two narrow ones (one origin fails; the writer fails) enable strict checks: no
takeover, no fork, no skipped number, bounded delay. With only the random scenarios, these could not be asserted,
and the one product bug below would have passed as a legitimate takeover. Clocks differ by up to two hours.

## Findings

- **Product.** An origin cut off in one direction deposed a healthy writer. See [epochs](../storage/epochs.md).
- **The check "a saved segment stays fetchable" was wrong twice.** It measured the window from the origin's head.
  An origin that resumes after a long pause has its head at a hole, far below what it holds, and rightly evicts
  segments that have left the window. Measuring from the newest held record then failed after a fork, where that
  record is below the head. The window now ends at the higher of the two. The planted fault for this check is
  still detected.
- **Planted faults hid behind each other.** Ignoring the rising minimums was first detected at seed 448, and a
  missing discontinuity at seed 268, mostly because the run stopped at another invariant's violation or a random
  encoder restart repaired the damage. With the other invariants muted, and no restarts after the faults end,
  both are detected within 40 seeds.
- **A fix masked a planted fault.** After contested claims were added, an origin that ignores the tier below passed
  500 schedules. No scenario separated the standby and one origin from the writer and the other origin while the
  shields saw both. One does now, and it detects the fault within 20 seeds.

After these changes 10,000 schedules passed, but 60,000 had one failure, seed 24248, in the same check. An origin's
disk was full while the stream advanced by more than the retained range, so it evicted saved segments without writing
their successors. After a power cut it held only old records, and by those the evicted segments were inside the window
again. The stream itself was 16 segments past them, with a window of 6, so no promise was broken. Keeping the last
durable window on a failing disk would satisfy the check, but it would hold space on a full disk and memory beyond
the byte limit for segments that no playlist lists. The check now ends the window at the highest MSN that the host
has ever held, which is also simpler than both earlier versions.

With that check, 60,000 schedules pass (`go test ./test/simulation -run Random -seeds 60000`, 7 minutes on 12 busy
cores): 122,629 epochs, 5,391,022 saved segments, and 10,658 schedules with a fork. Each of the 13 invariants is broken
by at least one of the 14 planted faults.

## Slow recoveries

The model had its own copy of the recovery's sequence, and that copy never learned the 15 s wait for a peer that reads its disk. The
stages are now in the policy, and the model only reports contacts and timeouts. A sixth scenario has its own test, so that the seeds of
the other five keep their scenarios. It takes data from one origin, makes each copy last up to 8 s, and lets the peer read its disk for
up to 20 s. It adds one invariant and three planted faults.

400 schedules passed at once, but 4 of 10,000 failed, and all three that were replayed showed one [product defect](../storage/recovery.md#a-grant-below-the-saved-msn).
