# N85: the `zone` label stayed old after a reload

**Found by** an independent tester, which is a model.

**Symptom.** After a reload had changed an edge's `zone`, `segrelay_stream_viewers` kept the old one, and `status` asked for no restart.

**Cause.** The zone was a constant label from the start. The other constant labels, `name`, `tier` and `version`, cannot change without a restart.

**Fix.** Each scrape reads the zone from the present cluster file.

**Cost.** None.

**Test.** `TestViewerMetricHasTheReloadedZone` in `internal/node`.
