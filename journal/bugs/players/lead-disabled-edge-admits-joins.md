# Lead: a disabled edge admitted viewers through its own `/join`

**Found by** a model, by reading. Reproduced in a unit test, and fixed.

**Cause.** Only the load that the edge reported had no room. Its own choice used its real load, and preferred it as the emptiest edge for as long as DNS led viewers there.

**Fix.** It redirects such a join. It still admits one if no other edge can be chosen at once, and any viewer who asks for its own join URL.

**Test.** `TestDisabledEdgeAdmitsARoutedJoinOnlyIfNoOtherHasRoom` in `internal/delivery`.
