# N266: an encoder's burst revived its killed predecessor

**Found by** an independent tester, which is a model. The fix of N14 caused it.

**Symptom.** An ffmpeg with numbers from the clock was killed and restarted. When the new one later paused and caught up, segments were lost, two encoders were reported, and sometimes the old section returned for good.

**Cause.** A reordered playlist seemed too early for the running process, and fitted the position at which the dead one would have been.

**Fix.** A playlist that fits the running process and is not ahead of its clock belongs to it, unless another process is known to run.

**Cost.** None.

**Test.** `TestReorderedBurstDoesNotReviveAKilledEncoder` in `internal/ingest/hlspush`. The reproduction, which is a race, passed in two runs.
