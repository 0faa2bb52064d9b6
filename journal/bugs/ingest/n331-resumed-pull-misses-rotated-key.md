# N331: a resumed pull missed a key that rotated under one name while the publisher was down

**Found by** a tester, which is a model, also with ffmpeg's `periodic_rekey`. It is a regression of the fix of N227.

**Symptom.** The segments of the outage were withheld, although the origin still served their key. With a playlist of six or seven entries, they were published with the old key, without a report.

**Cause.** `chooseResourceVersion` tests only the first pending segment, which was already published, and gave the whole backlog the copy of its key. `refreshKey` skipped segments that use a copy.

**Fix.** If the copy does not decrypt a segment and the origin's key does, the pull uploads that key under the copy's local name. hlspush selects the upload that decrypts each segment.

**Cost.** One request for each segment of a backlog that does not confirm the copy.

**Test.** `TestResumedPullUploadsKeyThatRotatedDuringTheOutage` in `internal/ingest/hlspull`. Both reproductions pass on real processes.

## Two rotations in one outage

**Symptom.** The origin no longer has the middle key. If it listed about six segments, those of that key were published with another key, without a report.

**Cause.** The pull left the check to hlspush. Its first local playlist had only its first batch, so `countEarlierSegments` took it for a new encoder process, and `hasDecryptedBeforeRestore` was lost.

**Fix.** If the key has changed, the first local playlist of a resumed pull has the whole backlog, as after an outage of the origin. The pull also withholds and reports such a segment [itself](n328-pull-keeps-rotated-key.md), once any segment has shown
that the key file is a raw key. That is the published segment or, if it has expired, the newest one.

**Cost.** Such a backlog, at most 30 segments, is published when all of it has been fetched. If the published segment has expired, one AES-128 key and segment are fetched twice.

**Tests.** `TestResumedPullWithholdsTheSegmentsOfALostKey` and `TestResumedPullWithholdsTheSegmentsOfALostKey`. With ffmpeg's `periodic_rekey`, six entries and an outage of 8 s, each rendition served
an undecryptable segment before, and none after.
