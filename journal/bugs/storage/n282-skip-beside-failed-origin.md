# N282: numbers jump when an origin fails while the writer's link is slow

**Found by** CI, as an intermittent failure of `TestStandbyReplacesAWriterWhoseLinkIsSlow` with a hung origin. The case with a dead origin has the same cause, and the same mark.

**Symptom.** The playlists restarted 38 MSNs later at the takeover. With twelve copies of the test on eight busy cores, that happened in 6 of 30 runs at 2ab3227, and in 1 of 30 at d91e3ff.

**Cause.** It is the cost of [K1's fix](k1-msn-used-twice.md). The failed origin may have listed segments that the slow writer has not delivered to the other within its wait of 1.5 s, so the grant skips their MSNs. The test predates that rule, and requires a continuous playlist.

**Not fixable.** The remaining origin gets the same messages whether or not an upload to the failed origin was completed and listed. The writer does not know either, because the answer is lost with that origin.
The only reachable copy is behind the slow link, whose delay has no bound. That leaves three choices, and the first two were tried in `test/simulation`:

| The remaining origin | Result |
|---|---|
| Continues at its own head | Two shields list different records under one MSN, which breaks P3 |
| Waits for the writer's copies | A shield's newest segment gets older than 6 s, which breaks P5 |
| Skips the MSNs after 1.5 s | Numbers jump, and no media is lost |

`TestBothAlternativesToASkipBesideAFailedOriginBreakAPromise` keeps the first two as planted faults. This shows that some skip is necessary, not that the present one is the shortest or the rarest possible.

**Test.** In the cases with a failed origin, that test of `test/durability` marks the skip as an intermittent expected failure. It accepts the skip only if the origin has logged a grant with `skips_msns=true`,
and the playlists start at most 37 MSNs for each such epoch above the slow writer's last. Its other assertions, and the case with healthy origins, are unchanged.

**Narrowed** by [the takeover beside hung nodes](../../design/storage/takeover-beside-hung-nodes.md). "Not fixable" missed a fourth choice: fence the relays. The first case skips nothing if the tier below answers, and its test is a plain one.
The second no longer stalls viewers of segments, and still skips.
