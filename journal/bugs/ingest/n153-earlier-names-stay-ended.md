# N153: after `stream end`, a broadcast with an earlier one's playlist names was discarded

**Found by** an independent tester, which is a model.

**Symptom.** Three broadcasts used the names `v0` and `v1`, then `lo`, then `v0` and `v1`. `stream end` ended the second. Every upload of the third got 200, and the stream stayed ended.

**Cause.** A playlist that restarted from an older run joined the newest run, which the end applied to. Only a new playlist path could start a run.

**Fix.** Any new encoder process starts a run if no other source continues the newest one.

**Cost.** None.

**Test.** `TestBroadcastWithTheNamesOfAnEarlierOneFollowsAnOperatorsEnd` in `internal/ingest/hlspush`. The reproduction passes, also with dates, with parts and with two renditions in the second broadcast.
