# N19: the open segment's key or initialization section was listed and got 404

**Found by** an independent tester, which is a model.

**Symptom.** With parts and 6 s segments, `parts.m3u8` listed a new `EXT-X-KEY` at each rotation, and a new `EXT-X-MAP` after a takeover. The same edge held a request for it for 3 s and answered 404.

**Cause.** `Rendition.FindResource` searched only whole segments, and the request woke only for those.

**Fix.** It also searches the open segment, and the parts over which the head has jumped. A held request wakes at each part. The fix has no cost.

**Test.** `TestKeyAndInitializationSectionOfTheOpenSegmentAreServed` in `internal/delivery`.
