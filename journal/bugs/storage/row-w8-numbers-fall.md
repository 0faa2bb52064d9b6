# W8: numbers could fall when only a disk knew the stream

**Found by** a model's reading of the guarantees, which judged it a bug wherever a disk still has the old numbers.

**Result: fixed in part** as [K4](k4-numbers-fall-after-restart.md), for one outdated disk. It stays open, with expected failures, for two disks, or one and a replaced writer's spool, that are outdated by under 10 minutes,
and after the loss of every disk and every node's memory.
