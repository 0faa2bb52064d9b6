# N328: a pull never fetched a key again that rotates under one name

**Found by** a tester, which is a model, also with ffmpeg's `periodic_rekey`.

**Symptom.** The stream stopped at the first rotation. Earlier versions published the segments with the old key.

**Cause.** A follower fetched each key URI once, until the next discontinuity.

**Fix.** The follower keeps the last 16 versions that it has fetched.

| Case | Rule |
|---|---|
| The uploaded AES-128 key does not decrypt a segment | The follower uploads the version that does, and fetches the key again if it has none |
| The origin overwrites a key before it lists that key's first segment | After the first rotation, the follower requests the key after each segment, in the background. A new stream whose key does not decrypt the newest segment keeps that version, and tests it on the next two segments before it starts |
| No version decrypts a segment | The segment is withheld and reported, and the key is requested at each reload until a later segment is uploaded. This applies once a version has given some segment four bytes of padding, because a file that only players parse decrypts nothing. After two decrypted segments, [hlspush withholds it instead](n366-key-outage-drops-withheld-segments.md) |
| The initialization section is encrypted | Its key has a local name of its own, so it keeps its version while that of the segments rotates |
| SAMPLE-AES, which no padding confirms | The key is fetched for each new segment. If it has changed, and a second response confirms that, either version may belong to the segments that were completed since the last request. They are omitted and reported, [unless a discontinuity follows](n355-sample-key-change-at-a-discontinuity.md) |

The first fix had only the first rule, and left the check to hlspush, which needs two consecutive decrypted segments. A stream with a key for each segment therefore began with undecryptable segments.

**Failed attempt.** A new stream first tested its key on one more segment. ffmpeg's key file can be two segments ahead of its playlist, and the stream then still began with undecryptable segments.

**Cost.** One more request before the upload of a segment that does not confirm its key: each one with a key that only players parse, and each one with SAMPLE-AES. One background request for each segment
once an AES-128 key has rotated. Each rotation of a SAMPLE-AES key under one name loses a segment that has no parts. The key of an encrypted section is fetched twice.
Where the pull itself withholds, one byte of padding needs a start that `startsWithMedia` recognizes once a key has rotated, so one in 16 segments of another format, such as ADTS without an ID3 tag, is withheld.

**Open.** If the first AES-128 key that rotates is also overwritten before its segment is listed, that segment is withheld and reported. Only a request after each segment of every encrypted stream would fetch it,
which `TestKeyIsNotFetchedAgainForMediaWithOneByteOfPadding` forbids for a constant key. A SAMPLE-AES rotation is missed while requests for the key fail, and in a backlog that also has a discontinuity or follows expired segments; those segments may get another key.

**Tests.** `TestKeyThatRotatesUnderOneNameIsFetchedAgain`, `TestOpaqueKeyThatDiffersInEachResponseIsUploadedOnce` and `lost_key_test.go` in `internal/ingest/hlspull`. `TestSegmentWhoseKeyIsOverwrittenBeforeItIsListedIsReported` is expected to fail.
With ffmpeg's `periodic_rekey` and a key for each segment, three segments of each rendition were undecryptable before, and none after. With rotations after one to three segments, two were lost before, and none after.
The rules for SAMPLE-AES and encrypted sections ran only on virtual time and with a scripted server, because ffmpeg writes neither.

**Later.** [The run model](../../design/ingest/run-model.md) has narrowed this. The text above describes the code before it.

[N431](n431-pull-gives-later-key.md) has ended the wrong keys of `TestPullModel`. What remains is an overwritten AES-128 key for which a new pull never sees a segment, because a key that only players parse looks the same.
`TestNewPullOfAStoppedOriginGivesNoSegmentALaterKey` is expected to fail.
