# N271: a restart after one segment gets no discontinuity if the new encoder pauses

**Found by** independent testers, which are models.

**Symptom.** ffmpeg with numbers from the clock died after exactly one segment. The next process got the following number, and paused for 2 s after its first playlist. The timestamps restarted and the initialization section changed without a discontinuity, in 3 of 6 runs. ea79850 does the same.

**Cause,** by reading. The adapter holds such a playlist until the next one shows its process, and merges it after 1.5 segment durations, although a new section was uploaded before it.

**Open.** No fix was tried, for lack of time. It is the first case of K8 in the known issues, except that the new section is evidence which a fix could use.

**Test.** K8's expected failure `TestTwoProcessesWithOneSegmentEachGetADiscontinuity` in `internal/ingest/hlspush` covers the case without a new section.
