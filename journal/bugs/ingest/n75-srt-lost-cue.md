# N75: the loss of an SRT packet with only a cue was not reported

**Found by** independent testers, which are models.

**Symptom.** The ad break was missing, and `problems` was empty. Repeated cues, the rest of N75, have their own entry.

**Cause.** A small loss was noticed only by the continuity counters of audio and video.

**Fix.** Every gap in the SRT sequence numbers is reported. There is no cost.

**Test.** `TestLossOfATablePacketIsReported` in `internal/ingest/srt`.
