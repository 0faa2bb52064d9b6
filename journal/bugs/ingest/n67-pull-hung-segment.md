# N67: one unanswered segment stopped a pull for 9.5 s

**Found by** independent testers, which are models.

**Symptom.** An origin that listed five segments did not answer the requests for one. The edge listed nothing for 9.5 s, and three healthy segments expired and were lost.

**Cause.** One goroutine reloaded the playlist and waited for each segment, for two attempts of 4 s and then a third.

**Fix.** Fetches and uploads are separate. A segment delays the next reload by at most one target duration, and later segments are fetched meanwhile. Uploads keep their order
in a queue, so a segment that is merely slow is not taken for lost. All attempts at a segment share one timeout, and a second request starts after half of it. A part waits one target duration,
after which its segment is fetched whole.

A shorter timeout was rejected: it would lose every segment of an origin that is slow to answer.

**Cost.** The same case now lists nothing for 5.0 s and loses only the unanswered segment. A segment that takes over half of the timeout is requested twice.

**Tests.** `TestUnansweredSegmentCostsNoOther` and `TestOriginThatAnswersSlowlyLosesNoSegment` in `internal/ingest/hlspull`, on virtual time.
