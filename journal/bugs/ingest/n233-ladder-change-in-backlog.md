# N233: a ladder change during an outage with a held socket merged two encoders into one run

**Found by** an independent tester, which is a model, as a lead from the code. It was then reproduced with ffmpeg.

**Symptom.** The publisher was down for 8 s, during which ffmpeg restarted with other playlist names. Both encoders shared one discontinuity sequence and its MSNs. The old variants got five gaps before their last segments, or the new ones lost their first five.

**Cause.** A playlist counted as late, and so as a possible restart, by the time at which it was read. All of a backlog is read at once.

**Fix.** The kernel's times of arrival decide, and the late playlists wait until the earlier encoder's segments have been appended.

**Cost.** None.

**Test.** `TestLadderChangeWithinABacklogStartsARun` in `internal/ingest/hlspush`. With ffmpeg, after SIGTERM or SIGKILL and with other or partly equal names, every segment was published in order.
