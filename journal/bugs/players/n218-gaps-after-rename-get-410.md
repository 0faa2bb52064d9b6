# N218: after a change of names, gaps in the only audio ended the earlier viewers

**Found by** independent testers, which are models.

**Symptom.** An encoder restarted with other playlist names. Later its only audio stopped for 12 s. Players that still requested the old name got 410, and ffmpeg exited. Viewers of the new name got gaps and resumed.

**Cause.** A rendition with gaps at its live edge was never the target of a redirect, even when it was the only one.

**Fix.** The viewers of an earlier name are redirected to whatever a join would be offered. There is no cost.

**Test.** `TestViewersOfAnEarlierNameGetTheGapsOfTheOnlyAudio` in `internal/delivery`. The tester's script, with real ffmpeg, passes.
