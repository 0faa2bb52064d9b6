# N253: add-nodes replaced a symbolic link to the cluster file

**Found by** independent testers, which are models.

**Symptom.** Where `cluster.yaml` was a link to a managed file, `add-nodes` left a regular file in its place, and the managed file without the new nodes.

**Cause.** A rename replaces the link itself.

**Fix.** `atomicfile.WriteFile` resolves the link first. There is no cost.

**Test.** `TestSymbolicLinkKeepsItsTarget` in `internal/atomicfile`.
