# N17: joins were offered a variant of only gaps

**Found by** an independent tester, which is a model.

**Symptom.** Two RTMP connections formed a ladder, and the encoder of the higher rendition was killed. Joins still listed that variant first, with 30 gaps. Six of eight players never started.

**Cause.** Any rendition with a playlist counted as playable, and the publisher extends a stopped rendition with gaps for as long as it is declared.

**Fix.** A join, also under `/cdn/`, omits a variant or audio rendition whose two newest entries are gaps, if an alternative has media. One lost upload does not remove a variant from a
whole session. Chromium's player and GStreamer fail at any gap, so for them one gap after the start position is enough.

The only video, the only audio and subtitles stay listed. A player never reloads its multivariant playlist, so it could not select them when they return.

**Cost.** A viewer who joins while a variant has stopped does not get it when it returns.

**Test.** `TestJoinOmitsAStoppedRenditionWhileAnAlternativeHasMedia` in `internal/delivery`.
