# Lead: a takeover test compared playlists of a rendition that it had not fetched

**Found by** a run of `TestStandbyReplacesAFailingEncoderWhileAnOriginPausesRepeatedly`, which reported a takeover of 143 s while the logs showed none that slow.

**Cause.** A join omits a rendition that has stopped. The test joined between the standby's first segments, saw the discontinuity in every offered rendition, and then compared the two others from MSN 0 on.

**Fix.** `waitForDiscontinuities` also waits until every rendition of the earlier playlists is offered again. That wait counts towards the takeover's limit.
