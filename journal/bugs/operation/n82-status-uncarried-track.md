# N82: `status --check` passed with an uncarried track

**Found by** independent testers, which are models.

**Symptom.** With MP2 as the only audio, it printed a warning and exited with 0. The standby's format, the other half of N82, has its own entry.

**Cause.** A track problem was critical only if the encoder supplied nothing else.

**Fix.** Every track problem of the active encoder is critical, as the changelog had said. There is no cost.

**Test.** `TestFailingSourcesAreNamed` in `internal/status`, which had expected the warning.
