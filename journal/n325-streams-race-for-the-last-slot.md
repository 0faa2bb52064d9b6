# N325: streams that start together at the origins' limit are discarded without a report

**Found by** a tester, which is a model. It is what remains of [N113](n113-stream-limit.md). **Open.**

**Symptom.** The origins held 1,023 streams, and four encoders started at once. In 2 of 6 runs, streams got 200 for their uploads, were never published, and had no problem listed.

**Cause.** At the limit, an origin gives the slot of a stream without segments to a new claim, although it has just granted that stream. Its publisher is then the writer, and reports only refused claims.

**Not tried.** Reserving the slot for a while was rejected by reading: each origin can reserve it for another stream, and then refuses its consent to the other's. The writer could instead report the refused uploads. There was no time for that.

**Test.** `TestOnlyOneOfTwoNewStreamsGetsTheLastSlot` in `internal/replication/replica` is an expected failure.
