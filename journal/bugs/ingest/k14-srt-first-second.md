# K14: SRT did not recover some losses in a connection's first second

**Found by** the project's own [measurement](../../design/ingest/direct-ingest.md), with no known cause.

**Symptom.** ffmpeg sent 3 s at 3 Mbit/s through a proxy that dropped 2% of the packets in each direction, with a latency of 120 ms. 8 of 38 connections had a hole, each within
0.51 s of the handshake. Each time the loss report or the retransmission was dropped too, and no second report followed.

**Cause.** gosrt assumes a round trip of 100 ms and only averages its measurements into that. Until the average has fallen, it repeats a report after up to 150 ms, which is too late.

**Fix.** An accepted connection starts from 10 ms. The library has no option for it, so this uses reflection, as [N65](n65-srt-read-queue.md) does. Then 0 of 40 connections had a hole.
Two were one packet short without a hole, presumably their last, whose loss a receiver cannot see.

**Cost.** On a long path, the first losses may be retransmitted more than once.

**Test.** `TestFirstRoundTripEstimateAllowsRepeatedLossReports` in `internal/ingest/srt` checks the estimate. A test of the recovery itself would depend on real time.
