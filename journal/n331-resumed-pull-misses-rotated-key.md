# N331: a resumed pull missed a key that rotated under one name while the publisher was down

**Found by** a tester, which is a model, also with ffmpeg's `periodic_rekey`. It is a regression of the fix of N227.

**Symptom.** The segments of the outage were withheld, although the origin still served their key. With a playlist of six or seven entries, they were published with the old key, without a report.

**Cause.** `chooseResourceVersion` tests only the first pending segment, which was already published, and gave the whole backlog the copy of its key. `refreshKey` skipped segments that use a copy.

**Fix.** If the copy does not decrypt a segment and the origin's key does, the pull uploads that key under the copy's local name. hlspush selects the upload that decrypts each segment.

**Cost.** One request for each segment of a backlog that does not confirm the copy.

**Open.** If the key rotates twice in the outage, the origin no longer has the middle one. With ten entries, its segments are withheld and reported. With six, they get the old key without a report; ea79850 gives them the newest.
The pull's first local playlist has only its first batch, so `countEarlierSegments` takes it for a new encoder process, and `hasDecryptedBeforeRestore` is lost. A failed request for the key should have the same effect, but that was not run.
The fix above was the only attempt. A longer first playlist, or an exemption from `ListedCounts`, would change which restored files each resumed pull keeps, and was not tried for lack of time to test it.

**Test.** `TestResumedPullUploadsKeyThatRotatedDuringTheOutage` in `internal/ingest/hlspull`. Both reproductions pass on real processes. `TestResumedPullWithALostKeyKeepsThePlaylistLength` checks the cause of the open case, and is expected to fail.
