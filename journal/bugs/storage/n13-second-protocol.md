# N13: a second encoder of another protocol stopped the stream for good

**Found by** independent testers, which are models.

**Symptom.** While an RTMP encoder ran, another pushed 3 s of HLS to the same stream, or the other way round. No later segment of the first was published.

**Cause.** The two adapters shared a sequencer that rejects every run but the newest, and the older adapter never started another.

**Fix.** Each adapter has a `sequencer.Input`, and one input is selected. It keeps the stream until it ends, or is silent for a segment and 0.5 s, as among connections. The other's media is reported as
lost meanwhile, and its ladder and its end have no effect. When it is selected, its run continues after a discontinuity.

**Cost.** A planned change of protocol takes effect when the old encoder stops, no longer when the new one starts. The second connection stays open for that purpose.

**Tests.** `TestSecondInputNeitherInterruptsNorEndsTheFirst` and `TestReplacedInputReturnsWhenTheOtherEnds` in `internal/publisher/sequencer`.
