# N197: a restarted HLS encoder was taken for its dead predecessor

**Found by** an independent tester, which is a model. The fix of N14 caused it.

**Symptom.** An encoder with parts, or one that repeats a playlist, crashed and restarted with numbers from the clock or with shorter segments. After a second discontinuity, all of its segments had the old process's initialization section.

**Cause.** Only a playlist with a new segment counted as the current process's. One that added a part or was repeated was compared with the superseded processes, and fitted the position at which the dead one would have been.

**Fix.** A playlist that fits the current process and does not go back belongs to it.

**Cost.** None.

**Test.** `TestRestartedEncoderIsNotTakenForItsPredecessor` in `internal/ingest/hlspush`.
