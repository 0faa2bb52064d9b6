# N39: two publishers exceeded window.max_bytes for good

An independent tester (a model) started two streams, of which one fitted, on two publishers, so that the origins saw them in different orders.
Both got 200 for good, and an origin held 12.5 MB with a limit of 8 MB.

**Cause.** Each origin reserved the free bytes for another stream. A publisher took each stream's maximum over the origins, whatever their sum.

**Fix.** `Ledger.MergeReports` gives every stream what all origins have reserved for it, and the disputed bytes in name order while they fit. All publishers reach the same result, and a running stream
loses nothing to a new one. An origin's answer `over_budget` releases a rendition only if its stream exceeds that result. Otherwise two renditions could take turns in the space of one.

**Cost.** The origin that chose the other stream keeps that reservation until the stream expires, and meanwhile counts the accepted stream's uploads as `over_budget`. It publishes them all.

**Test.** `TestOnlyOneStreamGetsBytesThatTheOriginsReservedForDifferentStreams` in `internal/origin`.
