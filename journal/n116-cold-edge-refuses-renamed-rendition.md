# N116: viewers of the old names get 410 instead of a redirect

**Open.** Found by an independent tester, which is a model.

**Symptom.** An edge restarts 40 s after the encoder restarted with other playlist names: viewers of the old names get 410 instead of a redirect.

**Cause.** `Rendition.GetDeclaration` comes only from records that the process has held, and a cold edge loads only withdrawn gaps.

**Attempts.** There was no time for a fix. The edge needs the old declaration from its parent.

**Test.** `TestColdEdgeFindsReplacementOfRenamedVariant` in `internal/delivery` is an expected failure.
