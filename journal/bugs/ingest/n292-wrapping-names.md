# N292: with wrapping names, an entry got the body of another cycle

**Found by** a seeded model of one encoder, which a fixer (a model) wrote after a tester (also a model) had seen untraced wrong answers. The same uploads showed it on real processes.

**Symptom.** After a stall or a lost upload, a segment was published one cycle of names early or late. A slow playlist caused a discontinuity, and could repeat segments.

**Cause.** An entry that was still waiting took any body of its name. The next cycle's body also counted as the repeated upload that shows a restart, for a playlist that later ones had overtaken.

**Fix.** Of two entries with one name, the body belongs to the later if its upload began after that entry's predecessor was listed, and otherwise to the earlier. An early body is not used after a failed upload of its name. A body that began after an overtaken playlist is no evidence about that playlist, unless it may be a process's first.

**Cost.** A body that is overwritten while it waits is reported and lost. A delay of nearly a whole cycle remains as N296.

**Test.** `TestWrappingNamesKeepTheirBodies` in `internal/ingest/hlspush`.
