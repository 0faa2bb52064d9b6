# N189: with a clock offset between two edges, the session limit ended both sessions, or the newer one

A regression of the fix of N124.

**Found by** an independent tester, a model. The limit was 1, and the first edge's clock was 2 s ahead. With joins 0.97 to 1.03 s apart, both sessions ended for 13 of 60 subjects on loopback,
and for 31 and 32 with a round-trip time of 80 ms. With joins 0.5 s apart, only the newer ended for 57 and 49 of 60. Without the offset, neither happened.

**Cause.** `compareJoins` ordered joins by the edges' wall clocks if the origin estimated them to be under 1 s apart, and otherwise by that estimate. With an offset the two orders are opposite.
Near 1 s the origins chose different ones, and both rules applied.

**First fix.** The wall clocks decide only if the origin's estimates show that they agree within 0.4 s. Joins that were closer than the difference of the origins' path delays could still both end.

**Fix.** No order can be equal on both origins for every offset, so they no longer decide at the same time. A session that a rule has ended does not count, and the second origin by name delays its rules by 3 s and evaluates them again.
In the tester's script every one of 60 subjects lost exactly one session, with the delay and with joins 0.5 s apart.

**Cost.** While the first origin is down, an excess session plays 3 s longer. With a clock offset, two joins under 0.4 s apart count as simultaneous, and either may be the one that ends:
an origin knows an edge's clock only to within a report's path delay. Origins that are cut off from each other still decide independently.

**Tests.** `TestSessionLimitEndsTheOlderSessionDespiteAClockOffset`, `TestSessionLimitEndsOneOfTwoSimultaneousSessionsDespiteAClockOffset` and `TestDeferringOriginAloneEndsASessionLater` in `internal/audience`.
The second expected the older of two joins 10 ms apart to end, which reports with a path delay of 80 ms cannot show. It now requires that exactly one ends, for 52 combinations of offset and interval.
