# N379: a constant SAMPLE-AES key before `EXT-X-MAP` lost a resumed pull's backlog

**Found by** an independent tester, which is a model, on real processes with a scripted HLS server. It is a regression of an unreleased fix of [N227](n227-pull-backlog-gets-overwritten-key.md).

**Symptom.** After a restart of the publisher, the segments before the backlog's last discontinuity were lost, with a false report that the origin had overwritten their files.

**Cause.** A key before the section has a second local name, of which a record embeds no copy for SAMPLE-AES. The rule of [N353](n353-backlog-with-unchanged-section-is-omitted.md) took it for overwritten.

**Fix.** That rule is removed.

**Cost.** That of N353.

**Test.** `TestResumedPullKeepsABacklogWhoseSampleKeyPrecedesItsSection` in `internal/ingest/hlspull`. The reproduction passes on real processes.
