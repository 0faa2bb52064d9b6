# N325: streams that started together at the origins' limit were discarded without a report

**Found by** a tester, which is a model. It is what remained of [N113](n113-stream-limit.md).

**Symptom.** The origins held 1,023 streams, and four encoders started at once. In 2 of 6 runs, streams got 200 for their uploads, were never published, and had no problem listed.

**Cause.** At the limit, an origin gives the slot of a stream without segments to a new claim, although it has just granted that stream. Its publisher was then the writer, and reported only refused claims.

**Fix.** An origin's answer to an upload names the limit that refused it, in the optional fields `limit_refusal` and `stream_limit`. If no origin holds the rendition and every one that answers refuses it, the writer reports the stream
and answers 507, as after a refused claim. It keeps uploading its spool, and accepts media again once an origin stores a segment. A rendition above the limit of 128 was discarded in the same way, and is now reported.

With real processes and twelve encoders, one stream was published, and eleven got 507 and a problem. Three of those had been granted.

**Rejected by reading.** Reserving the slot at the grant: each origin can reserve it for another stream, and then refuses its consent to the other's.

**Cost.** The segments before the first refusal are still accepted; the problem covers them. Origins of ea79850 omit the fields, so the publisher behaves as before until they are upgraded.

**Tests.** `TestOnlyOneOfTwoNewStreamsGetsTheLastSlot`, `TestStreamIsNotRefusedWhileOneOriginHasRoom` and `TestRenditionAboveTheLimitIsReportedOnce` in `internal/replication/replica`.
The first was an expected failure that required the reservation. It now follows both streams through their uploads.
