# N142: `status --check` passed a rotation that missed a disabled edge

**Found by** independent testers, which are models.

**Symptom.** A disabled edge with ten viewers missed the reloads of a rotation. Every check passed, and `retire` cut its viewers off.

**Cause and fix.** The check of N78 skipped disabled nodes. It now covers every node that reports. There is no cost.

**Test.** `TestRunningDisabledEdgeMustHaveTheOperatorsGenerations` in `internal/status`.
