# N71: audio lost sync if its frames straddled PES packets

**Found by** independent testers, which are models.

**Symptom.** After two pauses of 0.8 s, the audio led the video by 1.58 s. The RTMP half of N71 has its own entry.

**Cause.** A PTS was ignored whenever the previous frame was incomplete, which was always.

**Fix.** It applies to the first frame that starts in its PES packet, as ISO 13818-1 says. There is no cost.

**Test.** `TestPTSAppliesToTheFirstAudioFrameThatStartsInItsPacket` in `internal/ingest/srt`.
