# K15: an origin copied unsigned records from edges

**Found by** the project's own analysis ([listed numbers](../../design/storage/listed-numbers.md)).

**Symptom.** Before a grant that followed a failure in every tier above the edges, an origin copied newer records from them. A stolen edge credential could supply any media there.
Its summaries could fence the writer or force a discontinuity at any time.

**Cause.** A record had a digest but no signature, and an origin merged every reported position into its progress.

**Fix.** The publisher signs each segment and part. The signature covers the stream, rendition, MSN, epoch and discontinuity sequence, and the digest of the unsigned frame, so it proves a position
without the body. An origin verifies every frame that it copies from a relay, and takes inventory entries only up to a signed one. A summary that is ahead only makes it ask that node for its signatures.
For a segment that the origins close after a takeover, the grant has the digest and the closure brings the signature. ECDSA's second valid `s` and other base64 forms are refused, because they would give the same media another URL.

| Rejected by reading | Why |
|---|---|
| Copy nothing from edges, and skip above their numbers | Viewers skip numbers after every restart of the upper tiers, and a false number still forces a discontinuity |
| Ignore the summaries | A relay that is ahead after both origins have lost their disks would stay frozen |
| Signatures in the summaries | About 800 bytes for each rendition and node every second, which are almost never needed |
| Accept unsigned records while the writer is of the earlier release | It is a second trust rule, for the minutes of an upgrade |

**Format.** The record's JSON has the further member `signature`, which the earlier release forwards unchanged. Stored frames without it open as before, and pass between origins.

**Cost.** About 750 bytes for each segment and part, and one more copy and hash of its body on the publisher. A position from a summary takes one more request.
Between the upgrade of the origins and that of the publishers, and for one window after a rotation retires the signing key, an origin copies nothing from relays. It then treats those that are ahead as unreachable.
Relays verify no signature, so a compromised one can still deceive its own subtree.

**Upgrade.** Two origins, shields, regionals, edges and publishers of ea79850 were replaced one at a time during a pushed stream, from the edges up, one origin with an empty disk. In one run with parts and one without,
the edges listed 64 and 65 consecutive MSNs with one file each and one discontinuity. Both origins then lost their disks, and copied the signed segments back from the shields.

**Tests.** `TestOriginCopiesNoRecordThatAnEdgeHasSealed`, `TestOriginCopiesNoPartThatAnEdgeHasSealed`, `TestOnlyAProvenPositionOfAnEdgeRaisesTheProgress` and `TestWholeAssembledAndClosedSegmentsAreSigned` in `internal/origin`;
`TestSignatureCoversEveryByteOfTheFrame` in `internal/segment`; `TestOnlyATrustedPublishersSignatureVerifies` in `internal/credentials`.
