# N133: a healed standby site replayed its outage to all viewers

**Found by** an independent tester (a model), with real processes. The fix of [K1](k1-msn-used-twice.md) had caused it.

**Symptom.** The standby and one origin were cut off for 6 to 28 s. When they returned, the numbers jumped and viewers got 5 to 14 s of the event a second time.

**Cause.** The cut-off origin granted the stream and skipped 30 MSNs. All its records were then above the other side's, and nodes listed them from the first on.

**Fix.**

- An origin that no relay answers skips nothing. It is cut off itself.
- A site with relays of its own still skips, so a node that is more than a playlist behind a later epoch now continues at that epoch's newest record. An origin copies that record first, and the writer uploads it first.
  The older ones follow and stay fetchable.
- The skip is six segments more than a playlist. With exactly 30, the two sides were one short of that distance.

**Failed attempt.** A relay first restarted six segments before its parent's head, as it does within one epoch. Each tier then subtracted six again, and viewers still repeated 11 s.

A relay then took only its parent's newest record, which brought [N5](n5-delayed-takeover-omits-media.md) back: after a takeover that skips numbers, it passed over the two segments with which the standby
caught up, in every run of that reproduction. It now takes as many records as it has waited for, up to 6 s or six records. That is one after a split, in which it kept receiving. That change caused [N247](../tree/n247-tiers-subtract-the-stall.md).

**Cost.** After such a jump, playlists start with one segment. If the writer and an origin fail while every relay hangs, their last MSNs can be used again.

**Result.** The tester's reproduction repeats nothing for outages of 6, 12 and 28 s. With a shield, a regional and an edge in the site, six outages of 8 to 45 s repeated one segment each.
A `stream end` on one side of a split still does not stop the other side's encoder.

**Tests.** `TestGrantSkipsOnlyIfARelayAnswersAndTheClaimantAcceptsIt` in `internal/origin`, `TestOriginJoinsTheOtherSideOfASplitAtItsLiveEdge` in `internal/replication/replica`,
`TestOriginAPlaylistBehindInAnEarlierEpochGetsTheNewestSegmentFirst` in `internal/replication/writer`, and `TestRelayJoinsALaterEpochAtTheParentsHead` and `TestRelayJoinsALaterEpochAtTheMediaThatItHasWaitedFor` in `internal/upstream`.
