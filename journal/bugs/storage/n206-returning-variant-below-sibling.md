# N206: a variant that returned after shorter segments stayed below its sibling

**Found by** independent testers, which are models.

**Symptom.** A ladder of two variants and separate audio had 2 s segments. For 40 s another encoder sent only the lower variant and the audio, in 1 s segments. When the first returned, its higher variant stayed 11 MSNs below the lower, and a switch got 400. ea79850 does the same.

**Cause.** The absent variant's first gap comes after two of its segment durations. By then it was over two MSNs behind, with other durations, so it no longer counted as a sibling, and its gaps kept their 2 s.

**Fix.** A track keeps its siblings while the encoder's run lacks it, since that run's durations say nothing about it. Its gaps follow their cuts. There is no cost.

**Test.** `TestVariantReturnsWithTheMSNsOfASiblingThatHadShorterSegments` in `internal/publisher/sequencer`. The tester's script passes, also with a standby and with longer segments in between.
