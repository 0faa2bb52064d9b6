# N313: a synthesised ladder kept the renditions of an earlier broadcast

**Found by** a tester, which is a model. ea79850 has it too.

**Symptom.** A broadcast of `hi` and `lo` ended, and the next encoder pushed `solo.m3u8` without a multivariant playlist. For 6 minutes both publishers counted as stopped in `hi` and `lo`.
`status --check` failed, and a healthy standby did not replace a writer at 0.6 times real time.

**Cause.** The synthesised playlist listed every source that had ever supplied a segment, until that source expired.

**Fix.** It omits a source of an earlier encoder process that has been silent for three target durations and has nothing left to append. The target duration already followed that rule.

**Test.** `TestSynthesisedLadderOmitsAnEarlierBroadcast` in `internal/ingest/hlspush`. The tester's script passes in both modes.

**Cost.** None.
