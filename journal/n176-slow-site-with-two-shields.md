# N176: a slow writer's site with one of two shields kept the stream, or took it back

**Found by** an independent tester (a model), as a variant of [N3](n3-slow-site-uplink.md) in which the standby was not active after 30 s. That wait was reproduced only in a test with real peer servers.
With real processes and an uplink of 1 Mbit/s, the standby took over, but the replaced writer took the stream back in 6 of 10 runs. In one of them, four MSNs had two entries.

**Cause.** One lagging node among two decided nothing. And the replaced writer took its link for recovered after a probe of its own site's origin, because it left out an origin whose requests had timed out.

**Fix.** If one of two nodes lags, the next tier decides. A replaced writer counts as behind until its probes reach every origin that has ever answered it, for at most 60 s as before.

**What remains.** One of 12 runs still had a second takeover, and one MSN with two entries. The slow site's origin had received nothing from the new writer and got no answer from beyond the link, while its own shield answered.
That is a [split network](k1-msn-used-twice.md) to it, in which each side plays on. Requiring the other origin's consent there was rejected by reading: with that origin down, a crash of the new writer would stop the stream for up to 60 s.

**Cost.** While one origin is down, a publisher that was replaced for its link replaces a merely late successor only after those 60 s.
If every tier is divided evenly by the slow link, the writer may stay. Either choice then leaves half of the nodes behind.

**Tests.** `TestNextTierDecidesIfOneOfTwoShieldsLacksTheWritersSegments` in `internal/origin`, and `TestProbeOfTheLocalOriginDoesNotClearASlowLinkToTheOther` in `internal/replication/writer`.
