# N334: an origin that was cut off answered 404 for what other nodes listed

**Found by** a tester (a model) as a lead, and then reproduced with real processes.

**Symptom.** An origin was cut off for 60 s. It answered 404 for the playlist and the segments of a stream that had started meanwhile, and for up to 1 s after the network healed. Streams that it knew got 503, as P4 promises.

**Cause.** A relay knows that it is isolated from its parents' silence. An origin has no parent, and judged what exists by its own records alone.

**Fix.** An origin counts as cut off when it has heard neither the other origin nor a publisher for 1.5 s, and afterwards until the other origin's next update, for at most 10 s. It then answers 503 for an unknown stream or rendition,
and for a segment of its window or beyond it. The reproduction then had no 404.

**Cost.** An origin whose peer and publishers have all stopped answers 503 for a name that does not exist.

**Limits.** An origin that hears a publisher, but not its peer, takes the peer for failed. So does one that has not reached its peer since its start. Both answer 404 for a stream that only the other side of a split network has.

**Tests.** `TestOriginIsCutOffUntilItHearsItsPeerAgain` in `internal/replication/replica`; `TestOriginThatIsCutOffAnswers503ForWhatOthersMayList` in `internal/delivery`.
`TestOriginBesideAPublisherDoesNotDenyAStreamOfTheOtherSideOfASplit` in `internal/replication/replica` is an expected failure for the first limit.
