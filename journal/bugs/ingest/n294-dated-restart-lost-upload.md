# N294: a restart after one segment was missed if its first upload was lost or slow

**Found by** a seeded model of one encoder, which a fixer (a model) wrote after a tester (also a model) had seen untraced wrong answers. The same uploads showed it on real processes.

**Symptom.** The second process's segments followed without a discontinuity, and could get the first one's initialization section, although their dates differed.

**Cause.** An entry with another date showed a restart only once its body had arrived. The next playlist was longer, and was merged.

**Fix.** If the playlist advances, a second upload of that entry counts once it has begun.

**Test.** `TestDatedRestartAfterOneSegmentSurvivesALostUpload` in `internal/ingest/hlspush`. Other short runs remain as N295.
