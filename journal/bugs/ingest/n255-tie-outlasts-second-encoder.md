# N255: the stream stayed stopped after one of two tied encoders had gone

**Found by** an independent tester, which is a model. The fixes of N180 and N226 caused it.

**Symptom.** An ffmpeg with numbers from the clock overlapped its replacement for 4 s, and both listed at about the same instant. Nothing was published afterwards. With fMP4, the new encoder's first segment could also get the old one's section.

**Cause.** Only the processes' clocks could end a tie, and these were alike. A waiting entry of the old process took the new one's first body, which has the same name.

**Fix.** Encoders with equal files and no parts that are both on time form no tie, so the earlier upload is published, as in ea79850. Otherwise the survivor is identified by its fMP4 fragment numbers or its clock, and with equal files need not be. A superseded entry does not take a body that the new process lists. For two segments after a new section, entries wait 0.2 s, and a name that both processes list or upload at once is withheld. Before that rule, 49 of 300 seeded schedules with such numbers failed.

**Cost.** Two encoders with equal files that stay at one number are still published as one, with no discontinuity when the earlier one stops. With different files the stream stops during the overlap and for two segments more, and until a restart if neither fragment numbers nor times differ.

**Test.** `TestOverlapAtOneNumberIsDecidedByTimestamps` and `TestOverlapWithNumbersFromTheClockGivesNoOtherSection` in `internal/ingest/hlspush`. `TestSurvivorOfTwoEncodersAtOneNumberGetsADiscontinuity` shows the missing discontinuity as an expected failure.

**Later.** [The run model](../../design/ingest/run-model.md) has ended this, or made it a reported refusal. The text above describes the code before it.
