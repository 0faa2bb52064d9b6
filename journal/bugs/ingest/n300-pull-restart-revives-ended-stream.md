# N300: a pulling publisher that restarted after the broadcast reopened the stream

**Found by** an independent tester, which is a model.

**Symptom.** A stream had ended, by `stream end` or with its source. The writer's or the standby's publisher restarted, withdrew `EXT-X-ENDLIST`, and published the last segments that the source still listed.

**Cause.** A pull that had no record to resume from took the source's playlist for live media, although it had stood still since the broadcast. Its uploads then looked like those of an encoder that had just started.

**Fix.** If the data directory or the origins know the stream, and the pull has no record to resume from, it relays a playlist only once that has another segment than the first one that it fetched.

**Failed attempt.** Each rendition first waited for its own next segment, and then started with its newest three. The promise check, with a publisher that restarted with an empty disk, lost a subtitle segment of 4 s that way.
One running rendition now releases the others, and a playlist that is appended to after a pause starts after its old segments.

**Cost.** Such a pull, as on a standby, starts up to one segment later. It does not pass on an `EXT-X-ENDLIST` that the source wrote before it started, so a stream whose writer was lost then needs `stream end`.
A publisher with an empty data directory waits up to 1 s for an origin before it pulls.

**Limit.** A stream that neither the data directory nor an origin knows is new, and starts with the source's newest segments even if that has ended.

**Tests.** `TestKnownStreamIsRelayedOnlyFromALiveSource` in `internal/ingest/hlspull`, and `TestPulledStreamIsKnownFromTheDataDirectoryOrTheOrigins` in `internal/publisher`. The tester's reproduction passes in its three modes.
