# N91: four error statuses lacked `Segrelay-Reason`, and a reversed range got 416

**Found by** an independent tester, a model. Requests that got 400 for a malformed header, 416, 417 or 431 had no `Segrelay-Reason`, and the 416 had no body. `Range: bytes=5020-5010` for 5,000 bytes got 416 instead of the whole body.

**Cause.** These responses are built outside the handler's table of reasons. A range's positions were compared after both had been clamped to the size.

**Fix.** The transport's errors have their status text as the reason, also 501 and 505, and the `portable` transport replaces those of net/http by the same. The 416 has the reason `invalid-range` and a body. Positions are compared as written.

**Cost.** None.

**Test.** `TestErrorsBeforeTheHandlerHaveAReasonAndOneLine` in `internal/transport/server`, and `TestRangeBeyondTheSizeIsRefusedUnlessItIsReversed` in `internal/delivery`.
