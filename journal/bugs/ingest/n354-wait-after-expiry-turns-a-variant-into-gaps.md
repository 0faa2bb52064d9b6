# N354: a pull's wait after an outage turned one variant into gaps

**Found by** an independent tester, which is a model, on real processes with a scripted HLS server. It is a regression of an unreleased fix of [N227](n227-pull-backlog-gets-overwritten-key.md).

**Symptom.** An outage of the origin outlasted its playlist, and an encoder restart in it changed the section of one variant. That variant had nine gaps, for segments that the origin served and the other variant had.

**Cause.** A rendition whose section had changed waited for the next playlist. The others published their backlog, so the sequencer took the waiting one for stopped and filled it. The wait also let its oldest listed segment expire.

**Fix.** The wait is removed.

**Cost.** A backlog gets the section of a restart that is not listed yet again, if segments have expired (N227).

**Test.** `TestBacklogWithAnotherSectionIsRelayedWithTheNextSegmentAfterExpiry` in `internal/ingest/hlspull`. The reproduction passes on real processes.
