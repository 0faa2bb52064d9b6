# N432: a run in an overlap got the other's section despite its timestamps

**Found by** an independent tester, which is a model, in the unexplained seeds of `TestRunModel`.

**Symptom.** Without `run=ID`, one segment or all later ones of a run had the other run's initialization section.

**Cause.** There were four.

| Seed | Cause | Fix |
|---|---|---|
| 480, 100463 | A run without a section inherited that of any predecessor whose clock matched. The tolerance grows with each unlisted segment, so a refused run matched after a few seconds. Two processes that count from 0 always match | Only a predecessor that the segment directly follows counts |
| 544 | A third upload emptied the list of earlier versions in the second, which had shown the ambiguity | The list of the newest upload is read |
| 100463 | A repeated upload of the older run had the newer run's first name | Bytes that a run with other files has paired at another number are that run's |
| 100855 | The older run's names wrapped, and its body replaced the newer run's first before its own listing | Of two bodies, the one with the next timestamp of another live run is that run's |

**Result.** Of the seeds 100,000 to 100,999 with timestamps, 1 has a wrong section in place of 3, and 10 end in a refusal as before. Seed 100749 remains under [N295](n295-short-run-lost-upload.md): the older run's delayed playlist
of one segment arrives with the newer run's first part, and is taken for that run's first.

**Tests.** `TestTimestampsDecideTheSectionInAnOverlap` in `internal/ingest/hlspush`. `TestOverlapOfPartsInABurstKeepsItsSections` is expected to fail.
