# N128: a failed-over viewer got 410 for the video that it played

**Found by** an independent tester, a model. The audio rendition was also an audio-only variant, and two edges were at `max_bandwidth`. After one crashed, 10 of 10 viewers whose audio segment reached the backup before their video playlist got `410 switch-held`.

**Cause.** The first segment of any variant ended a session's arrival. The video was then an upward switch, which [may not use the reserve](n23-switches-use-reserve.md).

**Fix.** A segment of an audio group ends the arrival only after the session's idle timeout, the same time after which a playing session counts as audio-only.

**Cost.** None was measured.

**Test.** `TestVideoThatArrivesAfterItsAudioVariantMayUseTheReserve` in `internal/session`.
