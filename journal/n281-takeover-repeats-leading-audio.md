# N281: a takeover repeats more than one segment of audio that was ahead

**Found by** the long promise check with seed 27008, once.

**Symptom.** The writer's encoder lost its variants for 1 s while its audio continued, and the standby took over. Its first audio began 1.1 s before the start of the writer's last, so about 2 s were heard twice.

**Cause,** by reading and from a unit test. All tracks resume at the end of the writer's video. Until [N193's fix](n193-takeover-skips-earlier-dates.md), dated audio that was ahead made the standby skip one video segment instead.

**Open.** That fix stays, because it ended a silent loss. Dropping the repeated audio alone, as for subtitles, was not tried, for lack of time. It needs a check with real players.

**Test.** The expected failure `TestTakeoverRepeatsAtMostOneSegmentOfAudioThatWasAhead` in `internal/publisher/sequencer`.
