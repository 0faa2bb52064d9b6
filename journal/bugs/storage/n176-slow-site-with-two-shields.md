# N176: a slow writer's site with one of two shields kept the stream, or took it back

**Found by** an independent tester (a model), as a variant of [N3](n3-slow-site-uplink.md) in which the standby was not active after 30 s. That wait was reproduced only in a test with real peer servers.
With real processes and an uplink of 1 Mbit/s, the standby took over, but the replaced writer took the stream back in 6 of 10 runs. In one of them, four MSNs had two entries.

**Cause.** One lagging node among two decided nothing. And the replaced writer took its link for recovered after a probe of its own site's origin, because it left out an origin whose requests had timed out.

**Fix.** If one of two nodes lags, the next tier decides. A replaced writer counts as behind until its probes reach every origin that has ever answered it, for at most 60 s as before.

## The second takeover

After that fix, 3 of 16 runs on busy cores still had further takeovers. In one, five MSNs had two entries. In another, the nodes outside the site got nothing for the remaining 19 s.

**Cause.** The congested link dropped the new writer's segments and the consent requests for seconds. The site's origin then judged by the only relay that answered, its own shield, and granted the stream.
Unlike in a split network, that epoch crossed the link and fenced the healthy writer. [N204](n204-slow-standby-site-with-a-shield.md) has the same cause.

**Fix.** Without its peer's consent, an origin now counts the relays that are unreachable, or that keep up with the writer while it does not. If those are the majority, it does not find the writer unreachable.
If it also has evidence of a slow link, it refuses the claim until the writer has been silent for 10 s. A clean split leaves no such evidence, so each side still plays on as quickly as before.

**Failed attempts.**

| Attempt | Result |
|---|---|
| Count only the requests that timed out | 2 of 4 runs of N204 still had a takeover. We think that connections which the kernel had given up failed before the timeout. Every error but a refused connection now counts, and 12 runs had none |
| Count every relay that is two segments ahead | The origin of the larger side took itself for the minority, although its edges were far behind too |

**Result.** 18 runs had one takeover and no MSN with two entries: 12 of 30 s as above, and 6 of 80 s with 40% of the rates. No edge was more than 4.6 s behind.
Six more runs with one of two edges in the site had one takeover each. Runs on saturated cores, with the first attempt, had further takeovers or none, and were not traced.

**Cost.** While one origin is down, a publisher that was replaced for its link replaces a merely late successor only after 60 s.
If the larger site is lost within 30 s of [evidence of a slow link](n261-healthy-link-counts-as-slow.md), the smaller one plays on after 10 s instead of 2.6 s.
If every tier is divided evenly by the slow link, either choice leaves half of the nodes behind, and the writer may stay or change once a minute. No message has changed.

**Tests.** `TestNextTierDecidesIfOneOfTwoShieldsLacksTheWritersSegments`, `TestOriginInAMinorityKeepsAWriterBehindASlowLink` and `TestOriginInAMinorityFindsNoWriterUnreachable` in `internal/origin`;
`TestEvidenceOfASlowLinkToTheWriter` in `internal/replication/replica`; `TestProbeOfTheLocalOriginDoesNotClearASlowLinkToTheOther` in `internal/replication/writer`.
