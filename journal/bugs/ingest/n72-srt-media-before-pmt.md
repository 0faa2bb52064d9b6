# N72: SRT video never started if its only SPS preceded the first PMT

**Found by** independent testers, which are models.

**Symptom.** The stream had only audio. The RTMP half of N72 has its own entry.

**Cause.** Packets of a PID that no table had listed yet were dropped.

**Fix.** Up to 16,384 are kept until every program has its PMT, and then read.

**Cost.** At most 3.5 MB per connection, at its start.

**Test.** `TestMediaBeforeTheFirstPMTIsCarried` in `internal/ingest/srt`.
