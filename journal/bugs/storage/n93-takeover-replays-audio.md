# N93: a standby without current video replayed 30 s of audio

**Found by** an independent tester (a model), with real processes.

**Symptom.** In a stream of only audio renditions, or one whose video had stopped on both encoders, a takeover published the standby's whole backlog again.

**Cause.** The point at which the standby continues was located only in video.

**Fix.** It is located in audio if the standby has no video, or its video is more than 2.5 segment durations behind its audio. It is never that far before the writer's last audio either.

**Cost.** None.

**Test.** `TestTakeoverWithoutCurrentVideoRepeatsNoAudio` in `internal/publisher/sequencer`.
