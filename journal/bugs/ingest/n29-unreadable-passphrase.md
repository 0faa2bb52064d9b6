# N29: a reload with an unreadable SRT passphrase file stopped the stream

**Found by** an independent tester, which is a model.

**Symptom.** The new cluster file named a passphrase file that had not been copied yet. The reload succeeded, the live SRT connection was closed,
and every reconnection was refused.

**Cause.** The reload read no passphrase. Each authorization read the file, and took a read error for a revocation.

**Fix.** The start and the reload read the files into a table, and authorization uses only that. The reload fails if a stream that had a passphrase now
names an unusable file. A file that was never readable is no error, because another publisher may hold it.

The start's checks that at least one stream has a token or passphrase deliberately do not apply to a reload: they would keep the last
token valid when the operator removes it.

**The same mistake on nodes.** A reload applied the new bundle before it read the JWT keys and certificates, so a failed reload was half applied.
It also accepted a bundle of another tier, which the start refuses. Both are fixed.

**Cost.** A new or changed passphrase file needs SIGHUP, and deleting the file no longer revokes it.

**Tests.** `TestReloadWithAnUnreadablePassphraseFileKeepsTheOldSettings` in `internal/publisher`, and `TestFailedReloadKeepsTheOldBundle` in `internal/node`.

The testers' script reads `/v1/status` without a token, which `--require-token` now refuses, so its set-up fails. A copy that sends the stream's token, and is otherwise unchanged, passes.
