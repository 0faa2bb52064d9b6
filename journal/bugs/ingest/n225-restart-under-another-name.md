# N225: a quick restart under another playlist name got no discontinuity

**Found by** an independent tester, which is a model, as a lead from the code. It was reproduced on virtual time only.

**Symptom.** An encoder without a multivariant playlist restarted at once with another playlist name. The new rendition joined the old run, without a discontinuity, at MSNs that the old rendition had used.

**Cause.** The old playlist counted as live for three target durations, so the new one looked like an added rendition.

**Fix.** Such a playlist waits until the old run lists another segment or is overdue, unless it began too soon after the last listing to be a restart.

**Cost.** The first segment of a rendition that another process adds can wait until the next segment of the others.

**Test.** `TestQuickRestartWithAnotherNameAndNoMultivariantPlaylistStartsARun` in `internal/ingest/hlspush`.
