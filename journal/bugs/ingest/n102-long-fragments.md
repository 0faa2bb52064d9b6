# N102: a long fragment of one track counted as a pause of the others

**Found by** independent testers, which are models.

**Symptom.** With one track in each 6 s fragment of fMP4, silence replaced 0.9 s of each fragment's audio.

**Cause.** A track was paused after 5 s of the others' media time, however fast that arrived. The code had two more forms. The time between two fragments counted
towards the 1 s timeout of a track that was only milliseconds behind. And the probe gave up on video whose fragment followed the audio's.

**Fix.** The bound in media time is the longest keyframe interval, 20 s. Time in which the whole connection is silent counts for no track.

**Cost.** A connection may hold 20 s of video instead of 5 s, and twice as many audio frames. With fragments over 5 s, a real pause is filled one fragment later.

**Test.** `TestLongFragmentOfOneTrackIsNoPauseOfTheOthers` in `internal/ingest/packager`.
