# K2: saved segments got 404 after forks and below holes

**Found by** the project's promise check on a starved machine ([recovery](../../design/storage/recovery.md#what-remains-on-a-starved-cluster)).

**Symptom.** Half of the failures asked for one of two records of an MSN, and the others for a record below a skipped hole. The first class was reproduced without starvation:
once [N1](../storage/n1-saved-on-one-origin.md) was fixed, its reproduction still got 404 for the one listed segment whose MSN the isolated origin had used too.
`Range.OlderCount` had fixed the second class for small holes. With a hole of 78 MSNs from damaged spool files, a restarted edge of ea79850 still denied all eight saved segments below it,
and serves them since the fix of [N149](n149-saved-segments-below-skip.md). The starved runs were not repeated.

**Cause.** Relays fetch by MSN, which gives only the record of the higher epoch.

**Fix.** A node announces the file names of the records that share an MSN. A relay that holds that MSN copies the others by name, one at a time for each rendition, and serves them without listing them.
A fetch on demand was rejected by reading: any guessed file name would cause a request on every tier.

**Cost.** After a split network, relays also fetch the other side's retained segments. Ranges have the optional field `forked_files`, which the earlier release ignores.

**Test.** `TestBothRecordsOfAForkedMSNAreFetchable` in `internal/upstream`.
