# N240: a standby with only subtitles took the stream

**Found by** independent testers, which are models.

**Symptom.** The standby's video encoder had not started, but its subtitles arrived. When the writer's publisher restarted, the standby got the epoch. Viewers had no video for 5.7 s with 2 s segments, and the subtitles' backlog was published again. ea79850 does the same.

**Cause.** Any queued media made a publisher claim the stream, and a claimant without measurements of audio or video counted as keeping up.

**Fix.** A publisher whose encoder declares audio or video claims only after some has arrived.

**Cost.** A stream's first subtitles wait for its first audio or video.

**Test.** `TestSubtitlesAloneDoNotClaimTheStream` in `internal/publisher/sequencer`. In the tester's script the standby gets no grant, with 2 s and 4 s segments.
