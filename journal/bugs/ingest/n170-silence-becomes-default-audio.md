# N170: a takeover or a publisher restart made silence the default audio

**Found by** an independent tester, which is a model. The fix of N98 across publishers caused it.

**Symptom.** With video and audio on separate RTMP connections, the next publisher discarded its backlog and gave the video connection a silent default track.

**Cause.** It took the separate audio rendition for a track that the variant's own connection had lost. The records do not say which connection supplied a rendition.

**Fix.** A publisher inherits only whether each variant contains audio, which is what browsers depend on.

**Cost.** A separate audio rendition that the next encoder lacked stopped instead of getting silence, until N190 was fixed.

**Test.** `TestNextPublisherAddsNoSilenceBesideAnAudioConnection` in `internal/ingest/packager`. The reproduction passes with a restart, with a standby, and with the video at the bare address.
