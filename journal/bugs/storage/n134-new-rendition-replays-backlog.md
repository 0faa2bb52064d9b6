# N134: a standby with a new rendition replayed its backlog

**Found by** independent testers, which are models.

**Symptom.** Both encoders restarted with an added or renamed rendition, the standby's first. Viewers got its last 22 s again, and stayed that far behind.

**Cause.** A takeover found its start in the queue of the track that is furthest ahead, and dropped nothing if that queue began after the writer's last segment.
The new rendition was that track, and the others still held the previous run.

**Fix.** The search covers the earlier media of the other video and audio tracks too. There is no cost.

**Test.** `TestTakeoverWithANewVariantRepeatsNoBacklog` in `internal/publisher/sequencer`. The tester's script passes with both ladders.
