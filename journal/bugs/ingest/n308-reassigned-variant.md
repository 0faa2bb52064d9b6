# N308: a variant without media since a publisher restart split the encoder's next run

**Found by** `TestRandomFaultsKeepTheInvariants` with another seed, which a fixer (a model) ran. A scripted encoder showed it on real processes.

**Symptom.** After a restart of the publisher, one variant's first playlist was lost, and so were its segments. The encoder then restarted. Its healthy process got two discontinuities and gaps.

**Cause.** The variant's history had begun late and had no media, so the new run took it for its own first sign. The variant's real restart then started a further run.

**Fix.** Such a history's restart joins the run if it comes sooner after the run's start than another process could list a segment.

**Test.** `TestVariantWithoutMediaSinceAPublisherRestartJoinsTheNextRun` in `internal/ingest/hlspush`. The property test passes 20,000 further cases.
