# N103: a takeover transferred the open segments twice

An independent tester (a model) pushed the reference load with 200 ms parts over links of 30 Mbit/s, and killed the writer late in a segment. Viewers got no new media for 9.2 s with 4 s segments, and for over 24 s with 10 s segments.

**Cause.** Each origin's grant carried the bodies of all open parts. The standby assembled the segments and uploaded them whole to both origins, before any new media.

**Fix.** A grant carries only the records of the open segments. The writer chooses the longest, as before, and sends every origin the same closure, which names each segment's last part. The origins assemble the segments,
and one that lacks parts copies the result from its peer. An origin cannot close them unasked, because the two may hold different parts, and one MSN and epoch would have two bodies.

The writer seals nothing until an origin has stored the closure. After 1 s without that, it claims a higher epoch and asks for the bodies.
The bodies are also sent if the standby reaches both origins and they do not reach each other, and to or from the previous release. The upload then omits the parts that an origin holds.

**Cost.** A new route, `POST /v1/publish/closures/{stream}`, and optional fields in claims and grants. The closure's round trip replaces that of the upload.
Like the previous writer's other segments, the closed one is not in the new writer's spool.

**Tests.** `TestOriginsCloseTheOpenSegmentWithoutSendingItToTheStandby` in `internal/origin`, and `TestWriterSealsNothingUntilAnOriginHasClosedTheOpenSegments` in `internal/replication/writer`. The simulation's schedules with parts use closures.

**Result.** In one run each, the grant took 0.16 s with 4 s segments and 0.3 s with 10 s segments, and new media followed after 1.6 s and 2.8 s. A standby of pushed HLS still has to upload its own segment from the start.
A live upgrade from ea79850 with parts (edge, origins, publishers, with takeovers between mixed versions) changed or skipped no entry, and no interval between parts exceeded 0.4 s.
