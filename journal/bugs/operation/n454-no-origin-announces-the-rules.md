# N454: an edge with an outdated file is open while no origin announces the rules

**Found by** an independent check (a model), in the tree of `internal/access`. Open.

**Symptom.** An edge whose own file has no rules admits anyone in two cases:

1. One origin was down during the change, still has the old file, and is now the only one. The edge and its parents have restarted since.
2. Rules were removed, and later the same rules return only in the files of origins that start with empty disks. Reloading those files changes nothing.

**Cause.** In the first case no running node has the rules. In the second, an origin without saved state cannot tell its new file from the one before the removal, and [yields to the removal](../../design/operation/access-rules.md).
Preferring the rules there would let one outdated origin refuse every viewer of a free stream. Ordering the two needs a version in the cluster file.

**Workaround.** Distribute the file to the edges. `segrelay status --check` names those that differ.

**Test.** The expected failure `TestOutdatedEdgeRefusesWhileNoOriginCanAnnounceTheRules` in `internal/access`.
