# N1: `saved_msn` covered segments that only one origin held

**Found by** an independent tester (a model), with real processes.

**Symptom.** The site of one origin and the standby lost its uplink, and 6 s later its power. After that origin returned, `saved_msn` followed the live edge and
`segrelay_origin_unsaved_segments` was 0. With the loss of the other origin, 21 of 25 listed segments up to `saved_msn` got 404.

**Cause.** The isolated origin had granted the standby a higher epoch. One record of that epoch supersedes every record of a lower epoch from its MSN on. "Superseded" decided two
separate questions: where a writer continues, and what is worth keeping. Viewers had been listed the superseded records, but no origin copied them, and both figures skipped them.

**Fix.** Superseding now decides only where a writer continues. An inventory also names the superseded records that an origin holds. Origins copy them like any other,
and `saved_msn` and `unsaved_segments` count them. A superseded record is copied after the record that supersedes it, so an origin that lags does not list the losing side.

Replicating only the records whose MSN no higher epoch has used was rejected by reading: the first segments after the cut would still be listed and unsaved.

**Cost.** After a split, each origin copies the other side's retained segments, and `saved_msn` waits for that. Inventories have the new optional field `superseded`, which the earlier release ignores.

**Test.** `TestSiteFaultSchedules` in `test/simulation` compares what the shields list with both disks. Without the fix, seeds 1 and 4 fail, one for each of its scenarios.
