# N189: with a clock offset between two edges, the session limit ends both sessions, or the newer one

**Partly fixed.** A regression of the fix of N124.

**Found by** an independent tester, a model. The limit was 1, and the first edge's clock was 2 s ahead. With joins 0.97 to 1.03 s apart, both sessions ended for 13 of 60 subjects on loopback,
and for 31 and 32 with a round-trip time of 80 ms. With joins 0.5 s apart, only the newer ended for 57 and 49 of 60. Without the offset, neither happened.

**Cause.** `compareJoins` ordered joins by the edges' wall clocks if the origin estimated them to be under 1 s apart, and otherwise by that estimate. With an offset the two orders are opposite.
Near 1 s the origins choose different ones, and both rules apply.

**Fix.** The wall clocks decide only if the origin's estimates show that they agree within 0.4 s. Otherwise the estimates do. There is no cost.

**Open.** With an offset, joins that are closer than the difference of the origins' path delays can still both end, as in N124. So can joins under 0.4 s apart if the offset is about 0.4 s, and a smaller offset can
end the newer of two joins that are closer than it. The origins would have to agree on the session to end, which changes their protocol and was not attempted.

**Tests.** `TestSessionLimitEndsTheOlderSessionDespiteAClockOffset`, and the expected failure `TestSessionLimitEndsOneOfTwoSimultaneousSessionsDespiteAClockOffset`, in `internal/audience`.
