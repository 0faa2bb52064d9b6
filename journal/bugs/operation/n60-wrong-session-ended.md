# N60: the session limit ended a subject's only session, or the newer one

**Found by** three independent testers, which are models.

**Symptom.** With a limit of one:

- A device that resumed after another had played and stopped got 403.
- With one edge's clock 15 s ahead, a page reload on another edge ended the new session.
- Of two joins in one second, the newer was ended half of the time.

**Cause.** The origin took a session to have played from its token's issue time to its last request, compared these times across the edges' wall clocks, and ordered
joins by whole seconds. Its rule ended everything issued before a time, which also caught later joins at an edge with a slower clock.

**Fix.**

- An edge reports the period in which a session has played without becoming idle, in milliseconds of its monotonic clock.
- Each relay adds the time for which it held a summary. The origin converts the periods to its own monotonic clock, using the report with the least remaining delay.
  The arrival time alone would not do: three hops hold a report for up to 3 s, which is the whole overlap.
- A rule names the session that it ends.

**What remains.** A session that the origin first sees away from its join, such as after a long pause, is still ordered by its token's issue time. Skew can then swap
two sessions that really play at once, but cannot end an only session.

**Cost.** About 10 bytes more for each sampled session, 32 more at the origins, and one rule for each ended session instead of each subject.
A client that downloads in bursts of under 3 s, with idle times between them, no longer counts as concurrent.

**Protocol.** Reports and summaries have new fields beside the old ones, and edges still apply an older origin's rules. An upgraded origin ignores the samples of an older edge.

**Tests.** `TestLimitComparesTheTimesInWhichSessionsReallyPlayed` and `TestSlowReportsDoNotTurnAReloadIntoAnOverlap` in `internal/audience`.

**Upgrade.** A live upgrade from ea79850 of seven nodes in four tiers, edges first, was checked at five stages with a JWT stream. At each, the limit ended the older of two sessions on different edges.
