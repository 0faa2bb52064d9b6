# N252: a confirmed revocation was not yet durable

**Found by** independent testers, which are models.

**Symptom.** Found by reading, and confirmed with strace; no power cut was simulated. `revocations.json`, the key files, the cluster file and the publisher's snapshots were renamed into place without an fsync of their directory.
A power cut within the file system's commit interval could bring back the earlier file, after `session revoke` had reported the rule as saved.

**Cause.** `renameio.WriteFile` syncs the content, and leaves the directory to its caller.

**Fix.** All four use `atomicfile.WriteFile`, which syncs the directory after the rename.

**Cost.** One more fsync for each write. None is on the path of a segment.

**Test.** `TestRenameIsSynced` in `internal/atomicfile`.
