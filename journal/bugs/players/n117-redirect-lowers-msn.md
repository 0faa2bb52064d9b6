# N117: the redirect from a stopped variant lowered the viewer's MSNs

**Found by** an independent tester, which is a model. It was a regression of the fix for [N18](n18-viewers-of-a-stopped-rendition.md).

**Symptom.** Two RTMP connections had keyframe intervals of 1 s and 2 s, and the first was killed. The last MSN at its playlist's URL fell by 11 to 15.

**Cause.** The replacement was chosen without comparing numbers. One with higher numbers had the same effect when the stopped variant resumed, and a player that keeps its position by MSN would repeat media.

**Fix.** Within one ladder, a replacement must have the same MSN at the same date, within 1.5 segments. The redirect waits until the replacement lists the stopped variant's last MSN, and the
resumed variant waits until it lists the replacement's. After a change of names the replacement must reach the last media, because those viewers never get the gaps. In the tester's scenario the MSN no longer fell.

The redirect keeps `_HLS_msn`. That is now always valid at the target, and without it a blocking player would get an old playlist at once.

**Rejected.** Shifting the replacement's numbers. The gaps follow the cuts of whichever track is ahead, so the difference is not constant, and entries would change their numbers.

**Cost.** If no variant has the same numbers, ffmpeg, mpv, GStreamer and Chromium's player get the gaps, and 410 once the playlist has no media.

**Tests.** `TestReplacementVariantDoesNotLowerMSN`, `TestReplacementIsTheNearestVariantWithTheSameNumbers` and `TestRedirectAndResumptionWaitForTheLastListedMSN` in `internal/delivery`.
`TestViewersLeaveAStoppedVariant` expected a redirect to a variant that was 28 MSNs behind, which now advances with the gaps.
