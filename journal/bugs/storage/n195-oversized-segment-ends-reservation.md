# N195: one segment above the budget cost a rendition its whole reservation

**Found by** the long promise check with seed 27001, as eight joins that lacked the variant 720p.

**Symptom.** Another stream had reserved the rest of `window.max_bytes` just before one round of segments doubled in size. The publisher then refused the following segments of 720p although they had their usual size.
The variant had two gaps, joins omitted it, and the standby took over.

**Cause.** When an origin reported that a published segment did not fit, the publisher released all that the rendition had reserved. The larger segments of the stream's other renditions then counted against what the origins held for it.

**Fix.** The publisher withdraws only the sizes from that of the reported segment upward. There is no cost.

**Test.** `TestRenditionKeepsItsReservationAfterASegmentAboveTheBudget` in `internal/origin`.
