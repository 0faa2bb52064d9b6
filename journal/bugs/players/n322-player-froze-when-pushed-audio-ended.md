# N322: the segrelay player froze when a pushed variant lost its audio

**Found by** an independent tester, which is a model.

**Symptom.** An MPEG-TS encoder restarted without audio. The player reported `slow-connection` for good, while a new join played. [N98](../ingest/n98-audio-layout-changes.md) had fixed this only for the packager's protocols.

**Cause.** The audio `SourceBuffer` gets no more data, so the element's buffered range ends. hls.js then loads no further segment, and reports no fatal error.

**Fix.** If the playlist grows by 2.5 target durations during a stall while hls.js requests nothing, the player restarts as in [N321](n321-player-paused-after-decode-error.md). A slow line or a late audio playlist leaves video requests in progress,
and a playlist that ends with a gap does not count. With 1 s segments the freeze was 4 s, of which 1 s still showed `slow-connection`.

**Failed attempt.** Counting the media that was appended during the stall took 16 s, because hls.js loads only after its periodic seek to the live edge.

**Test.** `TestPlayerResumesAfterAPlaybackFailure` in `test/players`.

**A gap in that fix,** found by another tester, which is also a model. If the encoder restarted with its audio in an audio group, the player reused its old multivariant playlist and played silent video for good.
After such a stall it now tries one join, and reuses its session only if that join is refused or fails, in which case it stays silent. A decode error still needs no join. The join counts as a session, also for
`jwt.max_sessions_per_subject`, and an edge that does not answer it prolongs the freeze by up to 5 s. `TestPlayerRestartsWhenAudioMovesToAGroup` covers an admitted and a refused join.
