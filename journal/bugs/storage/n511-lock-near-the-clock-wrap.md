# N511: takeovers misjudge a lock when the Unix time wraps MPEG-TS's clock

**Open.** **Found by** CI, in which two tests failed within the same ten seconds after they had passed in three runs. Those seconds followed 1,799,591,297, a multiple of the 33-bit clock's period of 26.5 hours.

| Test in `test/ingest` | Symptom | Cause |
|---|---|---|
| `TestStandbysFirstSegmentsDecodeToItsFrames` | Two encoders that count from 0, and started 1.2 s apart, changed over without a discontinuity | By reading: `unwrapUnixTime` takes a timestamp for a Unix time if the two are within a minute, modulo the period. Timestamps near 0 then pass, and count as proof of a lock |
| `TestLockedEncodersLoseAndRepeatNoFrame`, with HLS and MPEG-TS | Locked encoders with Unix times got a discontinuity. One had started before the wrap, and one after it | Not traced. The two ffmpeg processes may have unwrapped their input differently |

We inferred the trigger from the time of the failures, and have not reproduced it. The first case needs unlocked encoders that start within a minute of the wrap, and within about 2.5 segments of each other.
The takeover would then repeat or omit that difference without a discontinuity. Both tests can fail for about two minutes in every 26.5 hours.

**Untried fix.** Accept a wrapped timestamp as a Unix time only if the encoder's first timestamp was far from 0.
