# N257: encoders with other playlist names that started together shared a section

**Found by** an independent tester, which is a model.

**Symptom.** Two ffmpeg processes with the same section names started 0.4 s apart. One variant had the other encoder's section for the rest of the run.

**Cause.** Only the same playlist was searched for a second process. Any replaced file, even another section, counted as a second body.

**Fix.** Another playlist that names the same replaced section, and began within two segments, counts too. Only bodies of the first playlist count as second bodies.

**Cost.** Both encoders are withheld and reported until one restarts.

**Test.** `TestLaddersThatStartTogetherShareNoSection` in `internal/ingest/hlspush`. The reproduction passes.
