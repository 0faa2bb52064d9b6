# N268: a takeover omitted the last segment of a trailing rendition

**Found by** independent testers, which are models.

**Symptom.** The writer's HLS encoder died after it had uploaded one variant's segment, and before the same segment of the audio or of another variant. The audio lacked 1 s without a report, or the variant got a gap, although the standby held both. ea79850 does the same.

**Cause.** The standby continues at the end of the writer's newest video in every track.

**Fix.** If the writer's audio lacks most of a whole segment, the standby starts that much earlier. The tester's script then misses 0.02 s of audio.

**Cost.** In that case the viewers see one more segment of video twice.

**Open.** A variant that trails keeps its gap, and audio in parts can lack one part. Starting earlier would not remove that gap, since the MSN is taken, and would repeat the segment in every other variant. Such a rule was [tried and removed](../../design/players/starved-writer.md#the-replay).

A second attempt extended the audio's rule to variants. In a unit test, the trailing variant then had its gap and the missing segment after it, and the other variant repeated that segment. It was reverted.
Only the standby's segment under the gap's MSN would remove the gap. That needs a discontinuity one MSN earlier than in the other variants, which breaks P3's alignment of variants.

**Tests.** `TestTakeoverPublishesTheAudioThatTheWriterLacked`, and the expected failure `TestTakeoverPublishesTheSegmentThatOneVariantLacked`, in `internal/publisher/sequencer`.

**Narrowed** by [one time axis](../../design/storage/one-time-axis.md). Locked encoders resume every track at its own end. Otherwise audio does so, without repeating the video, and variants of RTMP, SRT and fMP4 start at the earliest of their ends.
The gap remains where the variants of unlocked encoders end in different segments, for the reason above.
