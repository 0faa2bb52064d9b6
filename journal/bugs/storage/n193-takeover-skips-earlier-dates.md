# N193: a takeover omitted a segment whose date was not later than the writer's

**Found by** independent testers, which are models.

**Symptom.** Both encoders wrote program date-times, and the standby's clock was 3 s behind. With 2 s segments, the takeover omitted 2 s of the event that the standby held, and `problems` was empty. ea79850 does the same.

**Cause.** The standby skipped its first video segment if any track's date would not rise. The [rule](../../design/players/takeover.md) was made for audio in shorter segments than the video, but it compared the clocks of two encoders.
In the case that it was made for, it also omitted a video segment to keep the dates in order.

**Fix.** The rule is removed. Arrival times alone choose the start, as they already did for encoders without dates.

**Cost.** Repeated audio that is shorter than the video can have an earlier date than the entry before the discontinuity. In five takeovers with 2 s of video and 1 s of audio in a segment, default hls.js, Shaka Player and video.js froze for at most 0.1 s.

**Test.** `TestTakeoverOmitsNothingWhateverTheDatesOfTheStandby` in `internal/publisher/sequencer`. `TestUnequalRenditionsSurviveAFault` now allows that one step back. The tester's script passes in its three modes.
