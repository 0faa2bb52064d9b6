# Lead: failures in the long modes of the simulation and the durability tests

**Found by** runs of both (by a model), on two or three cores.

**Simulation.** With seeds from 5,000,001 on, commit 2ab3227 passed 6,000 schedules of successive broadcasts, 4,800 with other segment durations and 1,200 of the full tree. The run was stopped for lack of CPU time
within `TestPartSchedules`, after two failures, so the other families were not run at that size.

| Seed | Violation | Cause |
|---|---|---|
| 5000556 | A shield left a healthy origin | The writer was cut off between its two uploads of a segment's last part, so one origin lacked it. The failover was right, and the check excused it only for earlier parts. It now does so too if the other origin has closed that segment with more parts, and the seed passes |
| 5001095 | A shield skipped six numbers | An origin that was a playlist behind got the newest segment first. The seed passes since the fixes of [N232](n232-skip-omits-backlog.md) and [N272](n272-lagging-origin-jumps.md) |

**Durability.** With `SEGRELAY_LONG=1` and `-parallel 1`, `TestPausedPublisherIsFencedAndBecomesStandby` and both cases of `TestStandbyTakesOverWhileOneOriginIsDown` failed, and all other tests passed.
An origin without limits answered a join with 503 `full`. These tests poll with up to 40 new sessions a second at the full bitrate, which fetch no media. Commit ea79850 passed all three cases, 2ab3227 failed them,
and both passed with `-parallel 2`. The takeovers themselves succeeded. Which rule of admission refuses those joins was not found.
