# N119: a second HLS encoder with other names removed the audio group

**Found by** independent testers, which are models.

**Symptom.** It pushed for 3 s. Joins 40 s later got `audio` and `video` as two plain variants.

**Cause.** The last multivariant playlist always applied. The first encoder got its own back only if the second had replaced one of its media playlists.

**Fix.** The rule for equal names now covers ladders: one encoder keeps the stream while it is live. A multivariant playlist that shares no media playlist with the present one waits, with its segments, until the
present ladder has ended or listed nothing for 1.5 target durations and 0.2 s. Segments after which the first encoder continues are discarded and reported. With shared names, a multivariant playlist
belongs to the process that began beside its upload, and the renditions that only a rejected process has are discarded too.

**Cost.** An encoder that is killed and restarts at once with other names is published up to 0.7 s later, with 1 s segments. Two encoders that each upload a multivariant playlist no longer both get their renditions published.

**Tests.** `TestFirstEncoderResumesWithItsLadderAfterASecondOne` and `TestRestartsBetweenTwoLaddersLoseNoSegment` in `internal/ingest/hlspush`. The reproduction with ffmpeg passes, and `status --check` then finds no problem.
