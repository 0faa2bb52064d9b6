# N375: a rewritten header had every segment published twice

**Found by** an independent tester, which is a model, on real processes.

**Symptom.** One process of byte-range parts uploaded each finished file again with another header, and its playlists were 50 ms slower than its media. Each segment appeared in part, and again whole after a discontinuity.

**Cause.** The fix of [N297](n297-byte-range-restart.md) took a playlist that lists a file as open after such an upload for a restart. A delayed playlist of the same process does that too.

**Fix.** The fix of N297 is undone. That bug needs an encoder that violates HLS, and affects one segment.

**Test.** `TestRewrittenHeaderOfAFinishedFileRepeatsNoSegment` in `internal/ingest/hlspush`.
