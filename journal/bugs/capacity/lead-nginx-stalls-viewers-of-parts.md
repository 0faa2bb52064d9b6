# Lead: viewers of parts stalled behind the sample nginx

**Reported by** an independent tester, which is a model, as a stall about every 11 s.

**Result.** Reproduced, without a fault. In 3 of 7 runs of `segrelay load` with 50 to 500 viewers of one rendition, 2 to 4 sessions stalled 6 to 15 times, for about 0.1 s in all. One of those runs included a takeover. The period of 11 s fits a second bug, [N181](../players/n181-shaka-falls-behind-cached-reloads.md).
The segrelay player stalled once in 30 s. Through Varnish, the same load had no stall.

**Cause.** nginx polls its cache lock every 500 ms, and no setting changes that. A coalesced preload hint therefore arrives up to 500 ms late; the median was 250 ms, against 5 ms with Varnish. A `PART-HOLD-BACK` of 0.63 s covers 0.42 s.

**Fix.** Both nginx samples add 1 s to a `PART-HOLD-BACK` below 1 s. The segrelay player, which chooses its own hold-back on an edge, follows the playlist's outside a session. Six runs of the load then had no stall, nor had the segrelay player in 80 s.

**Cost.** Up to 1 s of latency through nginx. A viewer who is sent there from an edge sees `PART-HOLD-BACK` rise. Through any cache, the segrelay player now keeps a ladder's margin for switches.

**Test.** `TestSampleNginxRaisesAShortPartHoldBack` in `test/routing`.
