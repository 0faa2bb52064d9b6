# N27: a refused subtitle segment after a restart crashed the publisher

**Found by** two independent testers, which are models.

**Symptom.** `window.max_bytes` was nearly used up, the subtitles trailed the video, and the publisher restarted. Its first subtitle segment did not fit,
and the process ended with an index out of range in `track.precedes`, which stopped all of its streams.

**Cause.** Refused media becomes absent but keeps its `SourceNumber`. `followsHead` took it for the head's successor, so the track inherited a period
and sealed nothing in it. `precedes` assumed that a track with a period has a history.

**Fix.** Absent media follows no head, and `precedes` tests the history itself. A panic under a stream's lock is now confined to that stream: it is
logged, the waiting segments are reported as lost, its connections close, and the next request loads the stream from its snapshot.
Panics in the protocol parsers, which run outside the lock, are not covered.

**Cost.** None measured. A stream that panics gets one discontinuity.

**Tests.** `TestRefusedSubtitleAfterRestartLeavesVideoRunning` in `internal/publisher/sequencer`, and `TestPanicRestartsOnlyItsStream` in `internal/publisher`.
