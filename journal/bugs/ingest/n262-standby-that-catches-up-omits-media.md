# N262: a standby that caught up omitted a common lag

**Found by** an independent tester, which is a model. The fix of N177 caused it.

**Symptom.** Both encoders were 4 s late. The writer's died, and the standby's caught up before the takeover. 4 s of the event were missing without a report.

**Cause.** The takeover moved the whole backlog earlier, also the media that had arrived at a steady pace before the burst.

**Fix.** Only media that was read at once is backdated, and never to before the arrival of its predecessor.

**Cost.** None.

**Test.** `TestStandbyThatCatchesUpOmitsNoneOfACommonLag` in `internal/ingest/hlspush`. The reproduction omits nothing with segments or parts, and that of N177 still passes with kept-alive connections.
