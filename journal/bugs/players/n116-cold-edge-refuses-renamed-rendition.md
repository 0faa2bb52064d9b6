# N116: a restarted edge answered 410 for a renamed rendition

**Found by** an independent tester, which is a model.

**Symptom.** The encoder restarted with other playlist names, and the viewers' edge restarted 40 s later. They then got 410 instead of the redirect.

**Cause.** The choice of a replacement needs the old multivariant playlist, which the cache took from records that its process had held. A cold edge loads only the gaps.

**Fix.** A record whose multivariant playlist omits its rendition carries the last one that listed it, in `last_declaration`. The cache no longer keeps it. The tester's scenario then got the redirect in every reload.

A cold edge also waits up to 3 s for the renditions that it is loading. Without that, it once served the gaps of a dropped variant before its replacement was listed.

**Upgrade.** The tester's scenario passed with new edges and a new publisher around origins and relays of release ea79850. [That of N136](n136-renamed-audio-freezes.md) passed with only the edges upgraded. The processes were not replaced during the runs.

**Cost.** Such a record is larger by one multivariant playlist. Older nodes forward the field unread. Until the publisher is upgraded, the viewers of a renamed rendition get 410.

**Tests.** `TestColdEdgeFindsReplacementOfRenamedVariant` and `TestColdEdgeWaitsForTheReplacementThatItIsLoading` in `internal/delivery`, and `TestGapsOfAWithdrawnRenditionCarryItsLastDeclaration` in `internal/publisher/sequencer`.
