# N71: 64 ms of timestamp jitter lost half of the audio

**Found by** independent testers, which are models.

**Symptom.** When four AAC frames shared one timestamp, 235 of 469 served frames were inserted silence.

**Cause.** Each deviation above 40 ms was corrected at once, so frames were dropped and silence inserted in turn.

**Fix.** An overlap of up to 200 ms is corrected only once it has lasted for 400 ms of audio. A hole is still filled at once, so the timeline follows the latest timestamps.

**Cost.** Audio that really steps back stays late for up to 400 ms.

**Test.** `TestAudioIsDroppedOnlyIfItsOverlapPersists` in `internal/ingest/packager`.
