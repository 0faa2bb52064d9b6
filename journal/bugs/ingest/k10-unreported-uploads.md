# K10: acknowledged uploads were lost without a report

**Found in** the project's own journal ([crash receipts](../../design/ingest/crash-receipts.md)). An independent tester, which is a model, reproduced it by killing a publisher whose `openat` calls were delayed.

**Cause.** Only the receipt file named what a crash lost. It omits parts, a blocked disk delays it beyond the answer, and a power cut loses it.

**Fix.** A receipt file of any age shows that the previous process crashed. The next one then reports every segment that the encoder numbered between the last published one and the first that it
receives, and the unpublished parts of the last published one. That includes segments which the encoder could not deliver during the outage.

**Failed attempt.** Reporting after every restart broke `TestUnequalRenditionsSurviveAFault`, because a clean restart loses nothing that was acknowledged.

If the encoder has not continued its playlist 30 s after the start, the process reports that the uploads after the last published segment may be lost.

**Still open: the name.** That last report names no upload, and also follows a crash that lost nothing. With the receipt lost and the encoder gone, the next process has the same state whether or not the upload was answered,
so no rule of its own can do better. The name would have to be on a disk or an origin before each answer. An origin's round trip would delay every later rendition
of an encoder that uploads one file at a time, which was judged by reading.

**Failed attempt.** A build that synced the receipt file before each answer, within the present wait of 0.2 s, ran with such an encoder and eight renditions of 1 s. With 0.1 s for each fsync, the encoder fell 4.2 s behind in 15 s, against 0.2 s
without the change, so a slow disk would stall the viewers. With 0.7 s the waits expired, so the names were again not on the disk. No rule can name an upload that completes at the instant of a power cut.

Parts from RTMP, SRT and fMP4 connections have no receipts.
The reports of seeds 14003 (fencing) and 12017, and of the last SRT segments, were not reproduced. The journal attributes the first and the last to the checker and its encoder.

**Tests.** `TestUploadWithoutAReceiptIsNamedFromTheEncodersPlaylist`, `TestPossibleLossIsReportedOnlyIfTheEncoderDoesNotContinue`, and the expected failure `TestUploadWithoutAReceiptIsNamedAfterItsEncoderStopped`, in `internal/publisher`.
