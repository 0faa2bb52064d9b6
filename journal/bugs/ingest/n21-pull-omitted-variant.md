# N21: a briefly unlisted variant of a pull never returned, or got another variant's bytes

**Found by** independent testers, which are models.

**Symptom.** The origin omitted one variant for 3 s. It never got a segment again. Where the variants' URLs differed only in the query, the 0.8 Mbit/s rendition served the
3 Mbit/s variant from then on, and the 3 Mbit/s rendition stopped.

**Cause.** Each fetch of the multivariant playlist derived the local paths anew, and resolved collisions by position. It was fetched only when a media playlist failed, and the
omitted one's follower had been deleted.

**Fix.** `ladder` remembers every playlist's local path, and recognizes it by its URL, its attributes or its name, in that order. An omitted playlist's follower pauses and keeps its
position. The multivariant playlist is fetched every 2 s while it omits one, and every 30 s otherwise, which also finds a variant that was down when the pull started.

**Cost.** Those requests. An origin that opens a session for each sees more sessions.

**Tests.** `TestOmittedVariantReturnsToItsRendition` and `TestVariantThatAppearsLaterIsRelayed` in `internal/ingest/hlspull`, on virtual time.
