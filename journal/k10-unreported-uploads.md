# K10: acknowledged uploads were lost without a report

**Found in** the project's own journal ([crash receipts](crash-receipts.md)). An independent tester, which is a model, reproduced it by killing a publisher whose `openat` calls were delayed.

**Cause.** Only the receipt file named what a crash lost. It omits parts, a blocked disk delays it beyond the answer, and a power cut loses it.

**Fix.** A receipt file of any age shows that the previous process crashed. The next one then reports every segment that the encoder numbered between the last published one and the first that it
receives, and the unpublished parts of the last published one. That includes segments which the encoder could not deliver during the outage.

**Failed attempt.** Reporting after every restart broke `TestUnequalRenditionsSurviveAFault`, because a clean restart loses nothing that was acknowledged.

**Still open.** If the receipt is lost and the encoder does not continue its playlist, nothing knows of the upload. Only withholding each answer until an fsync or an origin has its name would close that.
That was rejected by reading: an encoder that uploads one file at a time would fall behind on a slow disk, and stall every viewer. Parts from RTMP, SRT and fMP4 connections have no receipts.
The reports of seeds 14003 (fencing) and 12017, and of the last SRT segments, were not reproduced. The journal attributes the first and the last to the checker and its encoder.

**Tests.** `TestUploadWithoutAReceiptIsNamedFromTheEncodersPlaylist`, and the expected failure `TestUploadWithoutAReceiptIsNamedAfterItsEncoderStopped`, in `internal/publisher`.
