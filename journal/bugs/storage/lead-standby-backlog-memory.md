# Lead: a standby's backlog made it refuse its own encoders

**Found by** a review of the code (by a model), and reproduced in a unit test.

**Symptom.** A standby keeps 30 s of each stream, which is 43 MB of the reference load. With 50 such streams it reached its limit of 2 GiB, and answered the newest uploads with 429 while it kept the oldest.

**Cause.** The backlog counted towards the limit, but did not give way to it.

**Fix.** Above three quarters of the limit, a standby keeps only the time that a prompt takeover needs: 2.5 segment durations plus 6 s. Leaving the backlog out of the count was rejected, because 256 streams could then hold 64 GiB.

**Cost.** On such a publisher, a takeover that is delayed beyond that time omits media.

**Test.** `TestStandbyShortensItsBacklogInsteadOfRefusingItsEncoder` in `internal/publisher`.
