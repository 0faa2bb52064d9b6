# N279: in a crash loop, a segment got another process's initialization section

**Found by** an independent tester, which is a model. Release ea79850 did not have it.

**Symptom.** Two ffmpeg processes with numbers from the clock and different sections were killed after one segment each, and a third started. The second's segment was published with the first's section.

**Cause.** A listing of one entry after a history of one entry has not shrunk, so it joined that history. Its section then counted as a later process's.

**Fix.** Such a listing starts a new history if the section has been replaced without a discontinuity. With only that rule, one variant in one run still joined the history, probably because its playlist overtook its section. So an upload of the section in progress also counts, if the number skips. Six of six runs then had every segment, with its own section.

**Cost.** An encoder with playlists of one entry that replaces its section before its second segment gets a discontinuity.

**Test.** `TestProcessesWithOneSegmentEachKeepTheirSections` and `TestSecondProcessWhoseListingOvertakesItsSectionStartsARun` in `internal/ingest/hlspush`.
