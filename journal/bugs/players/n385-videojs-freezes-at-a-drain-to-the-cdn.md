# N385: video.js froze when a draining edge redirected it to the CDN

**Found by** an independent tester, which is a model. It is a regression of the fix of [N339](n339-drain-ignores-the-cdn.md).

**Symptom.** Four of five players of whole segments that had joined less than a playlist length earlier froze for good, without an error.

**Cause.** A script's playlist starts at its join, and the CDN's does not. The redirect therefore made one playlist URL start earlier, after which video.js found no sync point.

**Fix.** A draining edge does not redirect a JavaScript player. That player reaches the CDN through its backup, as it did before N339's fix.

**Cost.** Such a player stays until steering or the closed listener moves it. One without a backup [ends](n400-script-without-a-backup-ends-at-a-drain.md).

**Test.** `TestDrainWithoutRoomRedirectsToTheCDNOrContinues` in `internal/delivery`. The tester's reproduction passes.
