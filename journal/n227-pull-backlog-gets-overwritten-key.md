# N227: a pull that caught up across an encoder restart gave earlier segments the later key

**Found by** a model that followed a tester's lead, with the real programs and a scripted HLS server.

**Symptom.** The publisher was down, or the server answered 503, for 6 s. Meanwhile the encoder restarted, listed a discontinuity, and overwrote its key or initialization section.
The four segments before the discontinuity were published with the new file, without a report. An AES-128 key stayed right only if the publisher had kept running.

**Cause.** The pull fetched the file again, when the server had only the new one. It also uploaded both versions under one local name before it listed the backlog.

**Fix.** The pull keeps the files of its last segment, and after a restart takes them from the last record. Unrelayed segments before the next listed discontinuity get those copies, under a local name of their own.

**Cost.** None in requests. One copy of those files for each rendition.

**Test.** `TestBacklogBeforeARestartKeepsItsKeyAndSection` in `internal/ingest/hlspull`. The reproduction passes for keys and sections, for both kinds of outage, and with segments that expire in it.

## Segments for which the pull has no copy

| Case | Fix |
|---|---|
| A new stream's first three segments name one file before and after a discontinuity | The stream starts at that discontinuity |
| A new stream's AES-128 key does not decrypt the newest segment, because the restart is not listed yet | It starts with the next playlist, at its discontinuity |
| Segments lie between two missed discontinuities | The pull compares the server's file with its copy. If they are equal, the server keeps its files. Otherwise the segments get the AES-128 key that decrypts them, or are omitted and reported |
| A missed discontinuity has expired, or is not listed yet | The segments get the AES-128 key that decrypts them, or are omitted and reported |

**Failed attempt.** Each rendition first chose its own start. On real processes, subtitles and a clear variant then had a discontinuity sequence number one above that of the encrypted variants, for good.
The renditions now share the decision.

**Cost.** A new AES-128 stream fetches one key and segment of each rendition twice, and starts a segment later if its key file is not the raw key. A rendition's start waits up to 500 ms for the others' playlists.
Segments between two discontinuities are omitted even if only one of the two changed their section.

**Still open.** A section or SAMPLE-AES key cannot be checked against a segment. Segments get the wrong one if the discontinuity is not in the playlist, because it has expired or has yet to be listed.
Nothing is compared either for a file that the pull never had, once the stream has started. `TestNewStreamGetsNoSectionOfARestartThatIsNotListed` is expected to fail.

**Tests.** `TestNewStreamPublishesNoSegmentWithALaterKey`, `TestClearRenditionStartsAtTheRestartOfAnEncryptedOne` and `TestBacklogGetsNoResourceOfAnotherEncoderProcess`.
On real processes, with a scripted server and real AES-128, five cases served undecryptable segments before, and none after.
