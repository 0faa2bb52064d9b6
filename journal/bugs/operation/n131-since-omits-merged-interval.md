# N131: `audience --since` omitted up to 10 minutes after a day

**Found by** independent testers, which are models.

**Symptom.** A day after a short broadcast, `--since` its start gave 0 sessions instead of 51.

**Cause.** Points older than a day are merged into intervals of 10 minutes, but the summary took every point to last 10 s, and dropped the one that contained the start.

**Fix.** The origins' figures say up to when they are merged. A first attempt derived that from the command's clock, which failed when only the origins' clocks had advanced.

**Cost.** One further field in the figures, which earlier releases ignore. After a day, `--since` cannot separate two broadcasts within the same 10 minutes.

**Test.** `TestSummaryIncludesTheMergedIntervalThatContainsItsStart` in `internal/audience`.
