# Lead: single joins got `503 full` in a cluster with 8 viewers

**Not reproduced with real processes,** but probably [N198](n198-wait-timed-as-download.md). The lead came without its steps.

On 2ab3227, with one or two edges and no limit, 200 single joins beside 8 simulated viewers were all admitted, at 2% and 100% of the reference bitrates. So were 35 beside 8 scripted viewers with very fast downloads.

Measured limits apply from ten sessions, and a join that never plays counts for 4 s, so single joins can take 8 viewers over that number.
On virtual time, 8 viewers of 6 Mbit/s with N198's timing then got 21 of 30 single joins refused on 2ab3227, and none after that fix. `TestWaitForTheNextSegmentIsNoSlowDownload` in `internal/session` covers the cause.
