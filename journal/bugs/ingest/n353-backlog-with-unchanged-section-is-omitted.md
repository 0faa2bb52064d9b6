# N353: a pull omitted a backlog whose section was never overwritten

**Found by** an independent tester, which is a model, on real processes with a scripted HLS server. It is a regression of an unreleased fix of [N227](n227-pull-backlog-gets-overwritten-key.md).

**Symptom.** Two advertisements with one section started while the publisher was down. Or the section's URI had a session ID, segments had expired, and a discontinuity was listed.
The segments before the last discontinuity were lost, with a false report that the origin had overwritten their section.

**Cause.** `chooseResourceVersion` took a file for overwritten if it was named on both sides of a discontinuity and the pull had no copy of it. A copy's name depends on the URI's query, so a new session has none.

**Fix.** The rule is removed. Without a copy, an overwritten file looks the same as an unchanged one.

**Cost.** If the origin has overwritten such a file, the earlier segments get the new one again (N227).

**Test.** `TestBacklogWithAnUnchangedSectionWithoutACopyIsRelayed` in `internal/ingest/hlspull`. The reproduction passes on real processes.
