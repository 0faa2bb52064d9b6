# N156: a standby behind a very slow site link took the stream from a healthy writer

**Found by** an independent tester (a model), with real processes.

**Symptom.** The standby and one origin shared a link with 3 to 8% of the stream's rate. That origin granted the stream, the epoch fenced the healthy writer, and viewers stalled for up to 8 s.

**Cause.** An origin that nobody answered kept the writer only while its reports arrived. They cross the same link.

**Fix.** If neither the other origin nor any node of the tier below answers, an origin replaces no writer. Its grant would reach no viewer. It gives up after 30 s only if relays still fetch from it,
as when a firewall blocks just its own connections. A cut-off standby site therefore no longer causes a takeover when it returns ([N133](n133-healed-site-replays-outage.md)).

**Cost.** If the writer, one origin and every node of the next tier have failed, viewers who play from the other origin itself wait until one of them returns.

**Result.** The tester's reproduction has no takeover at 30, 50 and 80 kbit/s, or with parts.

**Test.** `TestOriginThatNobodyAnswersKeepsARunningWriter` in `internal/origin`. It used to require a grant once the reports had stopped, and now requires one as soon as a relay answers.
