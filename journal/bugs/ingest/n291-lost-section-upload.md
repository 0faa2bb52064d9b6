# N291: a process whose initialization section was lost got another process's

**Found by** a seeded model of one encoder, which a fixer (a model) wrote after a tester (also a model) had seen untraced wrong answers. The same uploads showed it on real processes.

**Symptom.** The upload of a section failed. The segments got the previous process's if that had listed one segment or none, or if the new process continued the playlist after a discontinuity. In a continued playlist, segments that waited for a lost section got the next process's.

**Cause.** A failed upload counted only after a detected restart, and only if the previous process had sent two playlists. A later listing of the same history counted as proof that a late section was its own.

**Fix.** A failed replacement also discards a section that no segment has used, and one that precedes a discontinuity. A section that first arrived well after a segment, and before a later discontinuity was listed, is not that segment's.

**Cost.** These segments are withheld and reported until the file is sent again. A segment that is still unpaired when the section changes for a later discontinuity is dropped, although the earlier section may be known, and the next one waits up to 3 s for it.

**Test.** `TestSegmentWhoseSectionIsLostGetsNoOtherSection` in `internal/ingest/hlspush`.
