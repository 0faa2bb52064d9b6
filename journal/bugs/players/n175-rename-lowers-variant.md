# N175: a rename with 1% more BANDWIDTH moved viewers one variant down

**Found by** an independent tester, which is a model.

**Symptom.** A ladder of 0.8 and 6 Mbit/s restarted with other names and 1% more BANDWIDTH. Both old variants were redirected to the lower one.

**Cause.** Every variant with no more BANDWIDTH came before any with more, however far apart they were.

**Fix.** The candidates are ordered by the logarithm of the ratio. An increase counts twice, because it may exceed the viewer's link.

A higher replacement is a switch to admission, and ffmpeg ends if a full edge refuses it. The request after the redirect therefore counts as a reload of a playlist that ffmpeg has opened, which is never refused.

**Cost.** A viewer may be redirected to a higher variant although a lower one exists.

**Tests.** `TestRenameLeadsToTheNearestBandwidth` and `TestFullEdgeServesTheReplacementOfAPlayerThatCannotSwitch` in `internal/delivery`.
