# N189: with a clock offset between two edges, the session limit ends both sessions, or the newer one

**Open.** A regression of the fix of N124, which stays because that bug needed no clock offset.

**Found by** an independent tester, a model. The limit was 1, and the first edge's clock was 2 s ahead. With joins 0.97 to 1.03 s apart, both sessions ended for 13 of 60 subjects on loopback,
and for 31 and 32 with a round-trip time of 80 ms. With joins 0.5 s apart, only the newer ended for 57 and 49 of 60. Without the offset, neither happened.

**Cause.** `compareJoins` orders joins by the edges' wall clocks if the origin estimates them to be under 1 s apart, and otherwise by that estimate. With an offset the two orders are opposite.
Near 1 s the origins choose different ones, and both rules apply.

**Not attempted, for lack of time.** Another threshold only moves the boundary. The origins must agree on one estimate of each edge's clock, or on the session to end, which changes their protocol.

**Workaround.** Synchronize the edges' clocks.

**Test.** `TestSessionLimitEndsTheOlderSessionDespiteAClockOffset` in `internal/audience`, an expected failure.
