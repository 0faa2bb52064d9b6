# Lead: a second encoder with the same names costs one segment that the standby holds

**Found by** `TestPromisesHoldOverRandomBroadcasts` with seed 3, which fails on it.

**Symptom.** With 0.5 s segments, a second HLS encoder pushed to the writer for 3 s under the same names. One of the first encoder's segments was withheld because its initialization section had been replaced,
and viewers continued with the next one after a discontinuity. `problems` named the segment.

**State.** The [manual](../docs/encoders.md) gives that cost, and no accepted media was lost without a report. The check demands more, and stays as it is. No fix has been tried.
