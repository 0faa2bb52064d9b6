# N328: a pull never fetched a key again that rotates under one name

**Found by** a tester, which is a model, also with ffmpeg's `periodic_rekey`.

**Symptom.** The stream stopped at the first rotation. Earlier versions published the segments with the old key.

**Cause.** A follower fetched each key URI once, until the next discontinuity.

**Fix.** Unless a segment's padding confirms the follower's copy of its AES-128 key, the follower fetches the key again, and uploads it before the segment if it has changed. Until some key has decrypted a segment, a changed file is ignored, because one that only players parse may differ in each response.

**Cost.** One more request before the upload of a segment that does not confirm its key: each one with a key that only players parse, and, until N332, one in 16 of those that are not MPEG-TS.

**Open.** A key that the origin overwrites before it lists that key's first segment is not fetched in time, as when each segment has its own. That segment is withheld once two consecutive segments have decrypted, and gets another key before that. A SAMPLE-AES key cannot be checked, and is not fetched again; neither is the key of a rendition with an encrypted initialization section. Polling the key would cost a request for each reload and still be a race, so it was not tried.

**Test.** `TestKeyThatRotatesUnderOneNameIsFetchedAgain` and `TestOpaqueKeyThatDiffersInEachResponseIsUploadedOnce` in `internal/ingest/hlspull`. `TestKeyThatIsOverwrittenBeforeItsOnlySegmentIsListedIsFetched` is expected to fail.
