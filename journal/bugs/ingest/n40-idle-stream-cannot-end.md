# N40: an idle stream, or one whose publisher was replaced, could not be ended

**Found by** independent testers, which are models.

**Symptom.** `stream end` on the only publisher got 409 after 10 minutes without input, or with an empty data directory.

**Cause.** The command required the stream in the local spool.

**Fix.** A publisher without a spool asks the origins whether they hold the stream, claims it, and ends the grant's heads. A live writer still refuses that claim.

**Tests.** `TestStreamIsEndedWithoutASpool` in `internal/publisher`.
