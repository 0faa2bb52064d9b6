# N180: a pause gave one of two HLS encoders the other's initialization section

**Found by** an independent tester, which is a model.

**Symptom.** Two fMP4 ffmpeg processes pushed under the same names. After the publisher was paused for 5 s, one variant had the other encoder's section, in 2 of 4 runs. If the first encoder hung for 7 s
and then resumed beside its replacement, 10 to 14 segments had it, in 3 of 3.

**Cause.** Processes were told apart by the time since their last playlist, which a burst invalidates. A playlist whose numbers fit the other process was merged into it.

**Rejected by reading:** attribution by content. Two ffmpeg processes with the same options write the same fragment numbers, decoding times, track IDs and timescales for one segment number.

**Fix.** Each process has a clock, which follows its most timely playlist by the kernel's time of arrival. A live encoder can be late by that clock, but not early, and it lists its numbers in order.
These two facts identify a playlist unless both processes could be at its number. Such playlists are held until both would have uploaded. If two bodies then arrive under one name, the segments are withheld and reported
until one process is ahead of the other's clock, or only one remains and is on time. An encoder that resumes beside its replacement no longer takes the stream back.
Segments that were waiting to see who had replaced their section are now published when the second encoder appears, instead of being dropped.

**Failed attempts,** all found by seeded schedules. Holding every playlist during such a tie gave one process's stale playlists to the other. Merging ambiguous playlists moved the wrong process's clock.
Taking a playlist that only adds a part as a possible restart gave it to the other process.

**Cost.** After a crash and a restart with other files, up to three segments wait 0.2 s each when the new numbers pass the old ones. Two encoders with different files that stay at the same number publish nothing while both run (N255).

**Limits.** If the running encoder dies within the same second in which a paused one resumes at its number, their uploads can still be confused.

**Tests.** `TestPausedEncoderThatResumesBesideItsReplacementKeepsItsSection`, `TestPauseGivesNeitherOfTwoEncodersTheOthersSection` and `TestEncoderThatStaysBehindAfterAPauseGetsNoOtherSection` in `internal/ingest/hlspush`.
The last two pause either encoder or the publisher, with parts, dates and reordered uploads. All 2,400 schedules of one larger run passed.
