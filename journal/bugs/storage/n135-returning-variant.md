# N135: a variant that returned had lower MSNs than its siblings

**Found by** independent testers, which are models.

**Symptom.** With the ladders low and high, then high alone for over 64 segments, then both again, low stayed behind by the second broadcast's length. A switch lowered a viewer's numbers, or got 400.

**Cause.** Two variants whose newest records are over 64 MSNs apart count as cut at different times. That also compared the end of an earlier broadcast.

**Fix.** A track that has ended is aligned like a new one. The test found the same mistake without an end: a variant that left the ladder is forgotten after 64 gaps, but a later epoch
restored it from its last gap. That epoch now ignores it too. There is no cost.

**Test.** `TestReturningVariantHasTheMSNsOfItsSiblings` in `internal/publisher/sequencer`. The tester's script passes, also with a restart of the publisher.
