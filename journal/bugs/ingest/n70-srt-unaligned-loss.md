# N70: one lost SRT packet closed the connection if payloads were not multiples of 188 bytes

**Found by** independent testers, which are models.

**Symptom.** With payloads of 1,264 bytes, one loss gave "a packet starts with 0xc8".

**Cause.** The demuxer never searched for a packet boundary.

**Fix.** After such a loss, or any wrong sync byte once a PAT has arrived, it searches for three sync bytes in step. It closes the connection only after 1 MiB without them. There is no cost.

**Tests.** `TestLossOfAnUnalignedPayloadCostsOneFrame` and `TestWrongSyncByteCostsOneFrame` in `internal/ingest/srt`.
