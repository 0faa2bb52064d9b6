# Lead: a fenced writer neither publishes nor reports some segments

**Found by** the long promise check with seed 27008, as three violations of `published-or-reported`. A run of 420 s with only splits and failing publishers and encoders had three again, as splits healed.

**Result.** The rule was probably wrong: those runs recorded no pulls, so this is inferred from the script below. That seed pulls its stream, and the check counted a segment as accepted when the encoder's web server offered it. The publisher polls that server, and was fenced between the offer and its request.
It got the segment as the standby, which reports none, because the new writer publishes its own encoder's media for that time.

A script with real processes forced 24 takeovers within about 0.1 s of a new segment in four renditions, and compared each request with the time of the fence in the log:

| The old writer's segment | Published | Reported | Neither |
|---|---|---|---|
| Pulled before the fence | 32 | 8 | 0 |
| Offered before the fence, and pulled after it | 0 | 25 | 28 |

**Change.** The check records the end of each pull. The rule applies if the publisher was active from the offer until its first request had ended, for at most two segments, or if it made no request. Pushed segments are checked as before.

**Test.** Three cases of `TestAcceptedUploadIsPublishedOrReported` in `test/promise/validate`. A second run of 420 s had no violation of this rule, with or without the recorded pulls.
That run violated `becomes-saved` for 10 s while two browsers started on the same cores and disk. The publisher's waits for its spool suggest a stalled disk, but that was not traced.
A run of the same rule with seed 2 and only failing publishers and encoders, before this change, missed one audio segment that got 404 just before a fence. That was not traced either.
