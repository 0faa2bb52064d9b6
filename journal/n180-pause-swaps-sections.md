# N180: a pause gives one of two HLS encoders the other's initialization section

**Found by** an independent tester, which is a model.

**Open.** There was no time for a fix, and none was tried.

**Symptom.** Two fMP4 ffmpeg processes pushed under the same names. After the publisher was paused for 5 s, one variant had the other encoder's section, in 2 of 4 runs. If the first encoder hung for 7 s
and then resumed beside its replacement, 10 to 14 segments had it, in 3 of 3.

**Cause.** Processes are told apart by their numbers and times of arrival. A burst invalidates the times, and a playlist whose numbers fit the other process is merged into it.
The test reproduces that for the resumed encoder. The publisher's pause was not traced.

**What might work.** Telling the processes apart by their segments' fMP4 fragment numbers and timestamps, and withholding the segments that fit both.

**Test.** The expected failure `TestPausedEncoderThatResumesBesideItsReplacementKeepsItsSection` in `internal/ingest/hlspush`.
