# N72: one malformed sequence header stopped the video for good

**Found by** independent testers, which are models.

**Symptom.** After one truncated AVC sequence header, every later frame was dropped.

**Cause.** Each frame carries the newest configuration, and failed on it again. A damaged SPS and a truncated AAC configuration did the same.

**Fix.** The damage is reported once, and the previous configuration stays in use. A configuration that is intact but unsupported still stops the track, because its frames would be decoded wrongly.
There is no cost.

**Test.** `TestMalformedConfigurationLeavesThePreviousOneInUse` in `internal/ingest/packager`.
