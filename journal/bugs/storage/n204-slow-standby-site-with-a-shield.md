# N204: a standby behind a slow site link took the stream from a healthy writer, if the site had a shield

**Found by** a developer (a model), with real processes, while tracing [N176](n176-slow-site-with-two-shields.md).

**Symptom.** The standby, one origin and one of two shields received through one link with 8% of the stream's rate. In 4 of 4 runs on saturated cores the standby took over, and the edges outside the site fell 10 to 30 s behind.
One run had 11 MSNs with two entries.

**Cause.** The fix of [N156](n156-slow-standby-site-takes-stream.md) applied only if no relay answered the origin. One shield in the site was enough for a grant.

**Fix and cost.** Those of [N176](n176-slow-site-with-two-shields.md#the-second-takeover): an origin that reaches a minority of the relays keeps a writer behind a slow link.

**Result.** With a link of 12% of the rate, six runs of 30 s and six of 80 s had no takeover, and no edge was more than 1.4 s behind.

**Test.** `TestOriginInAMinorityKeepsAWriterBehindASlowLink` in `internal/origin`.
