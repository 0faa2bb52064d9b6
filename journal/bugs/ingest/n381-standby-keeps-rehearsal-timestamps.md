# N381: after a fast rehearsal, the publishers' timestamps differed, and a takeover froze mpv

**Found by** an independent tester, which is a model. It is a regression of the fix of [N358](../storage/n358-fast-rehearsal-shifts-next-broadcast.md).

**Symptom.** Both publishers got a rehearsal faster than real time, and `stream end` ended it. In the next broadcast, a takeover moved the timestamps by 104 s, and mpv froze.

**Cause.** The former writer's timestamps returned to the clock. A standby learns of an operator's end only from a grant, so its timestamps stayed ahead.

**Fix.** That part of N358's fix is undone, and both publishers continue their timestamps. The dates still return to the clock.

**Cost.** Timestamps stay ahead of the clock by the rehearsal's lead. Restart both publishers after such a rehearsal, because one that restarts alone returns to the clock.

**Test.** `TestTimestampsContinueAfterMediaFasterThanRealTime` in `internal/ingest/packager`. The tester's reproduction passes.
