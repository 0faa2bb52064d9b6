# N281: a takeover repeats audio that was ahead

**Found by** the long promise check with seed 27008, once.

**Symptom.** The writer's encoder lost its variants for 1 s while its audio continued, and the standby took over. Its first audio began 1.1 s before the start of the writer's last, so about 2 s were heard twice.
With real processes, Shaka Player's audio then stayed behind its picture by the repeated duration, for the 15 s that were observed. hls.js and video.js overwrote the repeated audio.

**Cause.** All tracks resumed at the end of the writer's video. Until [N193's fix](n193-takeover-skips-earlier-dates.md), dated audio that was ahead made the standby skip one video segment instead.

**Fix.** As for subtitles, the standby skips the segments of separate HLS audio that the writer has published in full in every language. Its video does not wait for the next audio segment.

| Audio less picture after the takeover | hls.js | Shaka Player | video.js |
|---|---|---|---|
| Before, with audio 2 s ahead | 0.06 s | -1.97 s | 0.01 s |
| With the fix, and audio 1 or 2 s ahead | 0.04 s at most | 0.05 s at most | 0.04 s at most |

The brightness of the picture and the pitch of the audio gave the media time. The runs used MPEG-TS and fMP4, with and without the encoder's dates. With the fix, no player froze or fell silent.

**Failed attempt.** Keeping the standby's newest audio segment, so that no rendition waits, left Shaka Player 1 s out of sync.

**Limit.** A lead of less than one segment, as with pushed parts, still repeats. Its effect on Shaka Player was not measured.

**Tests.** `TestTakeoverRepeatsAtMostOneSegmentOfAudioThatWasAhead` and `TestAudioThatWasAheadResumesWithTheSequenceAndDatesOfTheVideo` in `internal/publisher/sequencer`.
