# N369: a backlog after a short run gave each rendition four gaps

**Found by** an independent tester, which is a model, on real processes.

**Symptom.** The numbers came from the clock, and a process listed one segment. The uploads of the next one were blocked for 2.9 s. Two variants got four gaps each, and stayed four segments apart.

**Cause.** A fix of [N295](n295-short-run-lost-upload.md) held a playlist of one segment that skips numbers. One variant merged it after the timeout, while the other started a run from its own.

**Fix.** Only a consecutive number is held again, and a held playlist no longer defers another variant. This reopens that case of N295.

**Test.** `TestBacklogAfterAShortRunCausesNoGap` in `internal/ingest/hlspush`.
