# N271: a restart after one segment gets no discontinuity if the new encoder pauses

**Found by** independent testers, which are models.

**Symptom.** ffmpeg with numbers from the clock died after exactly one segment. The next process got the following number, and paused for 2 s after its first playlist. The timestamps restarted and the initialization section changed without a discontinuity, in 3 of 6 runs. ea79850 does the same.

**Cause,** by reading. The adapter holds such a playlist until the next one shows its process, and merges it after 1.5 segment durations, although a new section was uploaded before it.

**Fix.** The rule of N279 takes the new section as evidence of a restart. It is applied again to a held playlist, which may have overtaken its section; before that, one run had a gap in one variant. Six of six runs then had the discontinuity and no gap. Without a new section, this is the first case of K8, which stays open.

**Test.** `TestProcessesWithOneSegmentEachKeepTheirSections` and `TestSecondProcessWhoseListingOvertakesItsSectionStartsARun` in `internal/ingest/hlspush`.
