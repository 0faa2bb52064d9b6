# N117: the redirect lowers the last MSN of the viewer's playlist

**Open.** Found by an independent tester, which is a model.

**Symptom.** A variant stops, and its replacement has longer segments: the redirect lowers the last MSN of the viewer's playlist.

**Cause.** A regression of the fix for N18: `canContinue` does not compare MSNs.

**Attempts.** There was no time for a fix. Comparing with the newest gap could make the answer alternate between the two playlists, and omitting the redirect would bring N18 back.

**Test.** `TestReplacementVariantDoesNotLowerMSN` in `internal/delivery` is an expected failure.
