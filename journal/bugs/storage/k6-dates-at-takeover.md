# K6: dates moved ahead at each takeover

The [endurance test](../../design/testing/endurance.md) showed it with seed 7. Five takeovers between two RTMP encoders moved `EXT-X-PROGRAM-DATE-TIME` ahead of the clock by up to 0.44 s.

**Cause.** A standby repeats up to 0.3 s of the event, or one segment of HLS. Without dates from the encoder, it dated that media after the writer's end, and the next writer inherited the error.

**Fix.** The standby continues the writer's dates only if that leaves them within 0.1 s of its own measurement. Otherwise repeated media gets its measured date, as it does with an encoder's dates.
A segment's date is still later than that of the segment before it.

**Cost.** The dates of the two segments around such a discontinuity overlap by the repeated time.

**Test.** `TestRepeatedMediaDoesNotMoveTheDatesAhead` in `internal/publisher/sequencer`.
